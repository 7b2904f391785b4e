"""What any release stored opens whole in every later one: nothing is lost or revived, and the answers are the same.

testdata/releases/ has a small mesh that each release has really written, with what its clients saw then. To add one, once a release is made:

    SPECTRAMESH=the/released/binary python3 -m checks.probes.upgrades.released_folders_open_whole --record NAME
"""
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.client import call
from checks.harness.machine import BINARY, ROOT
from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

ARCHIVES = ROOT / "testdata" / "releases"
# `up` writes these again, and they name the folder that they were made in.
LEFT_OUT = {"node.toml", "node.log", "mesh.json", "example.mgf"}
LABS = PLAIN, CLOSED, SUSPENDED, LEFT, REVOKED = range(5)
FILES, WITHDRAWN, RETIRED = 5, 2, 3  # A file's number is that of its deposit.
UNIDENTIFIED = [peptide_number(900), peptide_number(901)]


def peptides(lab, file):
    return [peptide_number(lab * 30 + file * 3 + place) for place in range(3)]


def deposit(mesh, lab, file):
    return mesh.at_lab(lab, f"/v1/deposits?name=run-{file}.mgf", "".join(mgf(peptide, SEQ=peptide) for peptide in peptides(lab, file)).encode())


def name_of(lab):
    return f"lab-{lab:04}"


def admin(mesh, *words):
    need(f"`admin {words[0]}` works: {(done := mesh.run('admin', *words)).stderr}", done.returncode == 0)
    return done.stdout.strip()


def set_policy(mesh, lab, change):
    status, version = mesh.at_lab(lab, "/v1/policy/version")
    return mesh.at_lab(lab, "/v1/policy", json.dumps(change | ({"based_on": version} if status == 200 else {})).encode(), "PATCH")[0]


def make_history(mesh, can_withdraw):
    """Returns the researchers' tokens. The first release had no withdrawals, policies, groups or suspensions."""
    tokens = {name: admin(mesh, "add-researcher", name) for name in ("ada", "bo", "gone", "renewed")}
    for lab in LABS:
        for file in range(1, FILES + 1):
            until("a deposit is saved", lambda lab=lab, file=file: (deposit(mesh, lab, file)[1] or {}).get("deposit") == file)
        admin(mesh, "retire", name_of(lab), RETIRED, *["--yes"] * can_withdraw)
    if can_withdraw:
        need("the deposits are withdrawn", all(mesh.at_lab(lab, f"/v1/deposits/{WITHDRAWN}", method="DELETE")[0] == 200 for lab in LABS))
        admin(mesh, "add-to-group", "consortium", "ada", "bo")
        admin(mesh, "remove-from-group", "consortium", "bo")
        policies = {PLAIN: {"researchers": {"bo": "blocked"}, "daily_budget": 900_000}, CLOSED: {"everyone": "blocked", "groups": {"consortium": "standard"}}}
        need("the policies are saved", all(set_policy(mesh, lab, it) in (200, 202) for lab, it in policies.items()))
        admin(mesh, "suspend-lab", name_of(SUSPENDED))
        need("a lab leaves", mesh.at_lab(LEFT, "/v1/membership", method="DELETE")[0] == 200)
    admin(mesh, "revoke-lab", name_of(REVOKED))
    admin(mesh, "revoke-researcher", "gone")
    replace = ["--replace"] * ("--replace" in mesh.run("admin", "add-researcher", "--help").stdout)
    return {**tokens, "replaced": tokens["renewed"], "renewed": admin(mesh, "add-researcher", "renewed", *replace)}


def add_later_history(mesh):
    """What only 0.3 and later releases store. Returns a token that ends, though not while this probe is in use."""
    for file, context in ((1, {"organism": "mouse"}), (1, {"organism": "human", "collected": "2026-11"}), (FILES, {"organism": "mouse"})):
        need("a context is saved", mesh.at_lab(PLAIN, f"/v1/deposits/{file}/context", json.dumps(context).encode(), "PUT")[0] == 200)
    return {"visitor": admin(mesh, "add-researcher", "visitor", "--expires", 7000)}


def add_history_of_level_17(mesh):
    """A whole run at the suspended lab, which has replaced a part of itself. Returns a token that has been extended."""
    admin(mesh, "reinstate-lab", name_of(SUSPENDED))
    for count, answer in ((1, ""), (2, f"&replace={FILES + 1}")):
        path, run = f"/v1/deposits?name=whole.mgf&unidentified=keep{answer}", "".join(map(mgf, UNIDENTIFIED[:count])).encode()
        until("a whole run is saved", lambda path=path, run=run: mesh.at_lab(SUSPENDED, path, run)[0] in (200, 201))
    admin(mesh, "suspend-lab", name_of(SUSPENDED))
    token = admin(mesh, "add-researcher", "extended", "--expires", 1)
    admin(mesh, "extend-tokens", "extended", "--expires", 7000)
    return {"extended": token}


def faults_of_the_whole_run(mesh, token):
    def rows():
        body = json.dumps({"spectra": [*map(spectrum_of, UNIDENTIFIED)]}).encode()
        results = (call(mesh.layout["gateways"][0] + "/v1/sightings", token, body)[1] or {}).get("results", [])
        return [(row["lab"], row["peptide"], row["spectra"], row["best"], bool(row["first_deposited"])) for it in results for row in it["sightings"]]

    due = [(name_of(SUSPENDED), None, 1, {"deposit": FILES + 2, "index": index}, True) for index in range(len(UNIDENTIFIED))]
    return [] if within(60, lambda: rows() == due) else [f"the whole run is seen as {rows()}"]


def search(mesh, gateway, token, **options):
    spectra = [spectrum_of(peptide) for lab in LABS for file in range(1, FILES + 1) for peptide in peptides(lab, file)]
    status, answer = call(gateway + "/v1/search", token, json.dumps({"spectra": spectra, "deadline_ms": 5000, **options}).encode())
    if status != 200:
        return {"status": status}
    fields = "lab", "deposit", "index", "peptide", "charge", "precursor_mz", "score", "matched_peaks"
    hits = [[[hit[field] for field in fields] for hit in result["hits"]] for result in answer["results"]]
    return {"hits": hits, **{part: answer["coverage"].get(part, {}) for part in ("covered", "missing", "retired")}}


def observe(mesh, tokens, can_withdraw):
    """Only fields that every release gives. Later ones have added more."""
    pick = lambda rows, *fields: [[row.get(field) or None for field in fields] for row in rows]
    seen = {f"search by {name} at gateway {place}": search(mesh, gateway, token)
            for name, token in tokens.items() for place, gateway in enumerate(mesh.layout["gateways"])}
    for lab in (PLAIN, CLOSED, SUSPENDED):
        for node in (node for node in mesh.nodes("lab") if node["lab"] == name_of(lab)):
            get = lambda path, node=node, lab=lab: call(node["status_url"] + path, mesh.layout["labs"][lab]["token"])[1] or {}
            rows = get("/v1/deposits").get("deposits", [])
            seen[f"deposits at {node['name']}"] = pick(rows, "deposit", "digest", "spectra")
            seen[f"names at {node['name']}"] = pick((row for row in rows if row["deposit"] != RETIRED), "name")
            kept = {path.stem for path in Path(node["data_dir"], "log").glob("*.deposit")}
            seen[f"files at {node['name']}"] = [row["deposit"] for row in rows if row["digest"] in kept and row["deposit"] != RETIRED]
            if can_withdraw:
                seen[f"policy at {node['name']}"] = pick([get("/v1/policy")], "everyone", "researchers", "groups", "daily_budget")
    status = json.loads(mesh.run("status", "--json").stdout)
    seen["members"] = pick(status["labs"] or [], "name", "contact", "deposits", "retired", "revoked", "has_left", "suspended")
    # The labs would give back what the directory had lost, but `status` would then warn.
    seen["researchers, and any warning"] = pick([status], "researchers", "warning")
    if can_withdraw:
        seen["groups"] = mesh.run("admin", "groups").stdout
    if "visitor" in tokens:
        seen["search with a filter"] = search(mesh, mesh.layout["gateways"][0], tokens["ada"], where={"organism": ["human"]})
        seen["contexts"] = pick((mesh.at_lab(PLAIN, "/v1/deposits")[1] or {}).get("deposits", []), "deposit", "context")
        seen["researchers"] = pick(json.loads(admin(mesh, "researchers", "--json"))["researchers"], "name", "groups", "expires")
    return seen


def record(name):
    can_withdraw = subprocess.run([BINARY, "withdraw", "--help"], capture_output=True).returncode == 0
    with tempfile.TemporaryDirectory() as folder:
        with staged("--labs", len(LABS), "--lab-replicas", 2, "--spectra-per-lab", 0, "--researchers", 1, folder=folder) as mesh:
            tokens = make_history(mesh, can_withdraw)
            tokens |= add_later_history(mesh) if mesh.run("lab", "context", "--help").returncode == 0 else {}
            tokens |= add_history_of_level_17(mesh) if mesh.run("seen", "--help").returncode == 0 else {}
            # By then every change holds, and what was withdrawn is erased. A node of the first release hears of a retirement only when it is searched.
            within(35, lambda: not observe(mesh, tokens, can_withdraw))
            seen = observe(mesh, tokens, can_withdraw)
            changes = {key: (seen[key], again) for key, again in observe(mesh, tokens, can_withdraw).items() if again != seen[key]}
            need(f"the mesh answers steadily: {changes}", not changes)
            need("no lab is missing by chance", set(seen["search by ada at gateway 0"]["missing"].values()) <= {"suspended"})
            need("the deposits are found", {hit[1] for hits in seen["search by ada at gateway 0"]["hits"] for hit in hits} >= {1, FILES})
        Path(folder, "seen.json").write_text(json.dumps({"tokens": tokens, "can_withdraw": can_withdraw, "seen": seen}))
        with tarfile.open(ARCHIVES / f"{name}.tar.xz", "x:xz") as archive:
            archive.add(folder, ".", filter=lambda member: None if Path(member.name).name in LEFT_OUT else member)


def faults_of_a_start(mesh, tokens, can_withdraw, seen):
    now, revived = {}, set()

    def is_as_before():
        now.update(observe(mesh, tokens, can_withdraw))
        found = lambda answer: {tuple(hit[:2]) for hits in answer.get("hits", []) for hit in hits}
        searches = [key for key in seen if key.startswith("search") and "hits" in now[key]]
        revived.update(key for key in searches if "hits" not in seen[key] or found(now[key]) - found(seen[key]))
        return now == seen

    within(60, is_as_before)
    yield from (f"the {key} found what it must not" for key in revived)
    yield from (f"{key}: {seen[key]!s:.500} has become {now[key]!s:.500}" for key in seen if seen[key] != now[key])


def faults_in_use(mesh, can_withdraw):
    """An old file keeps its number, a removed one stays removed, and a new one gets the next number."""
    for file in range(1, FILES + 2):
        status, receipt = until("the lab answers", lambda file=file: (reply := deposit(mesh, PLAIN, file))[0] not in (0, 503) and reply)
        due = 409 if file == RETIRED or file == WITHDRAWN and can_withdraw else 201 if file > FILES else 200
        if status != due or status != 409 and receipt["deposit"] != file:
            yield f"file {file} got {status} {receipt}"


def faults_of_later_changes(mesh, token, can_withdraw):
    """The old deposits are searched, looked up, withdrawn and restored as new ones are. What is due follows from the history alone."""
    gateway, files = mesh.layout["gateways"][0], set(range(1, FILES + 1)) - {RETIRED} - ({WITHDRAWN} if can_withdraw else set())
    live = {(lab, file) for lab in range(LEFT if can_withdraw else REVOKED) for file in files} | {(PLAIN, FILES + 1)}
    every = [peptide for lab in LABS for file in range(1, FILES + 2) for peptide in peptides(lab, file)]

    def differences():
        ask = lambda path, **body: (call(gateway + path, token, json.dumps({**body, "deadline_ms": 5000}).encode())[1] or {}).get("results", [])
        due = {(name_of(lab), peptide, file, index) for lab, file in live for index, peptide in enumerate(peptides(lab, file))}
        results = ask("/v1/search", spectra=[*map(spectrum_of, every)])
        hits = {(hit["lab"], hit["peptide"], hit["deposit"], hit["index"]) for it in results for hit in it["hits"]}
        counts = {(row["lab"], it["sequence"], row["spectra"]) for it in ask("/v1/peptides", sequences=every) for row in it["labs"]}
        return hits ^ due | counts ^ {(lab, peptide, 1) for lab, peptide, *_ in due}

    def faults_after(change):
        return [] if within(60, lambda: not differences()) else [f"after {change}, these are lost or revived: {sorted(differences())!s:.500}"]

    if can_withdraw:
        admin(mesh, "reinstate-lab", name_of(SUSPENDED))
    yield from faults_after("the end of a suspension")
    # The first release kept no ledger, so nothing vouches for its numbers (W485).
    path = "/v1/deposits/1" if can_withdraw else "/v1/files/" + until("a receipt", lambda: (deposit(mesh, PLAIN, 1)[1] or {}).get("digest"))
    until("an old deposit is withdrawn", lambda: mesh.at_lab(PLAIN, path, method="DELETE")[0] == 200)
    live.remove((PLAIN, 1))
    yield from faults_after("a withdrawal")
    stop(mesh, *(nodes := [node for node in mesh.nodes("lab") if node["lab"] == name_of(CLOSED)]))
    for node in nodes:
        shutil.rmtree(node["data_dir"])
        mesh.restart(node)
    for file in range(FILES, 0, -1):
        until("the lab answers", lambda file=file: deposit(mesh, CLOSED, file)[0] not in (0, 503))
    yield from faults_after("a lab lost both its disks and was sent all its files again")


def faults_of(archive):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive, "--directory", folder], check=True)
        then, faults = json.loads(Path(folder, "seen.json").read_text()), []
        for is_converted in (False, True):
            with staged(folder=folder) as mesh:
                faults += faults_of_a_start(mesh, **then)
                faults += faults_in_use(mesh, then["can_withdraw"]) if is_converted else []
                faults += faults_of_later_changes(mesh, then["tokens"]["ada"], then["can_withdraw"]) if is_converted else []
                faults += faults_of_the_whole_run(mesh, then["tokens"]["extended"]) if is_converted and "extended" in then["tokens"] else []
        print(f"{archive.name}:", "\n  ".join(faults[:20]) or "holds", flush=True)
        return faults


if sys.argv[1:2] == ["--record"]:
    record(sys.argv[2])
else:
    need("the folders of four releases or more are there", len(paths := sorted(ARCHIVES.glob("*.tar.xz"))) >= 4)
    with ThreadPoolExecutor(4) as pool:
        sys.exit(any(list(pool.map(faults_of, paths))))
