"""The changelog: "Data folders are converted at the first start". Nothing may be lost or revived by that, and the answers must stay the same.

The binary in SPECTRAMESH_OLD makes a mesh with a history, and is stopped amid deposits. The binary in SPECTRAMESH then starts on the same folders,
is killed, and starts again. One lab's node and one replica of the directory have missed the end of the history."""
import json, os, signal, subprocess, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path

from checks.harness.client import call
from checks.harness.launcher import comes_up, layout_in, up_command
from checks.harness.machine import BINARY
from checks.harness.member import DIRECTORY, STATUS, Link, credentials, keys_of, replicas_of
from checks.harness.nodes import until_healthy
from checks.harness.ports import free_address
from checks.harness.processes import is_gone
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import at_node
from checks.harness.verdict import judge, need, until, within

need("SPECTRAMESH_OLD names the binary of the earlier release", OLD := os.environ.get("SPECTRAMESH_OLD"))
FILES_PER_LAB, WITHDRAWN, RETIRED, MISSED = 6, 2, 3, 4  # The last three are places among a lab's files.
FIRST_BUSY_PEPTIDE = 10_000
# What new fields must say of old data.
DEFAULTS = [("sightings", "everyone"), ("unidentified", 0), ("unidentified", None), ("deposited", None)]


def peptide(number):
    """The busy lab's are twice as heavy, so that they change no other search's hits."""
    return peptide_number(number) * (2 if number >= FIRST_BUSY_PEPTIDE else 1)


def library(numbers):
    return "".join(mgf(peptide(number), SEQ=peptide(number)) for number in numbers)


def without_added_fields(after, before):
    """A later release also says which revision read each listed deposit, when it came, and who gets sightings. Everything else is still compared."""
    def cut(key, rows):
        added = {"revision", "earlier_revision", "context_version"} - {field for row in before.get(key) or [] for field in row}
        return [{field: value for field, value in row.items() if field not in added and (field, value) not in DEFAULTS} for row in rows]

    def as_before(key, value):
        if key[0] == "policy" and value[1]:
            return value[0], {field: it for field, it in value[1].items() if (field, it) not in DEFAULTS}
        return cut(key, value) if key[0] == "deposits" and value else value
    return {key: as_before(key, value) for key, value in after.items()}


def differences(before, after):
    return {f"{key} was {before.get(key)!s:.400} and is {after.get(key)!s:.400}" for key in before | after if before.get(key) != after.get(key)}


class History:
    """A mesh, what was done to it, and what its clients see."""

    def __init__(self, mesh):
        self.mesh, self.binary, self.receipts, self.busy_receipts, self.busy_numbers = mesh, OLD, {}, {}, count(FIRST_BUSY_PEPTIDE)
        self.up = int(Path(f"/proc/{mesh.nodes('gateway')[0]['pid']}/stat").read_text().rsplit(") ", 1)[1].split()[1])  # A node's parent.
        self.join("solo")
        self.labs = {lab["name"]: [node for node in mesh.nodes("lab") if node["lab"] == lab["name"]] for lab in mesh.layout["labs"]}
        self.trio, self.robbed = (lab for lab, nodes in self.labs.items() if len(nodes) == 3)
        self.pair, self.suspended, self.left, self.revoked, self.busy = (lab for lab, nodes in self.labs.items() if len(nodes) == 2)
        self.members = ["solo", self.pair, self.trio, self.robbed]
        self.tokens = {researcher["name"]: researcher["token"] for researcher in mesh.layout["researchers"][:1]}
        self.stolen = self.labs[self.robbed][2]
        self.absent = [self.labs[self.trio][2], mesh.nodes("directory")[2], self.stolen]

    def run(self, *arguments):
        done = subprocess.run([self.binary, *map(str, arguments), "--mesh", self.mesh.folder], capture_output=True, text=True)
        assert done.returncode == 0 or arguments[0] == "status", (arguments, done.stderr)
        return done.stdout.strip()

    def join(self, name):
        mesh, registrar, listen, home = self.mesh, free_address(), free_address(), self.mesh.folder / name
        mesh.started.append(serving := subprocess.Popen([OLD, "admin", "serve", "--listen", registrar, "--mesh", mesh.folder], stderr=subprocess.DEVNULL))
        self.run("admin", "invite", name, "--contact", "ada@hill.example", "--registrar", registrar, "-o", mesh.folder / "invitation")
        join = [OLD, "join", mesh.folder / "invitation", "--dir", home, "--listen", listen, "--no-start"]
        token = until("the lab joins", lambda: (done := subprocess.run(join, capture_output=True, text=True)).returncode == 0 and done.stdout).split()[-1]
        serving.terminate()
        mesh.layout["labs"].append({"name": name, "token": token})
        mesh.layout["nodes"].append(node := {"name": name, "role": "lab", "lab": name, "data_dir": home / "data", "status_url": f"http://{listen}",
                                             "argv": [OLD, "node", "--config", str(home / "node.toml")]})
        start(mesh, node)
        until_healthy(node)

    def peptides(self, lab, place):
        first = (list(self.labs).index(lab) * 10 + place) * 3
        return range(first, first + 3)

    def at_lab(self, lab, path, body=None, method=None, node=0):
        return at_node(self.mesh, self.labs[lab][node], path, body, method)

    def deposit(self, lab, place):
        """At the lab's first two nodes by turns."""
        return self.at_lab(lab, f"/v1/deposits?name=run-{place}.mgf", library(self.peptides(lab, place)).encode(), node=place % min(2, len(self.labs[lab])))

    def withdraw(self, lab, place):
        need("a deposit is withdrawn", self.at_lab(lab, f"/v1/deposits/{self.receipts[lab, place]['deposit']}", method="DELETE")[0] == 200)

    def set_policy(self, lab, **change):
        need("a policy is saved", self.at_lab(lab, "/v1/policy", json.dumps(change).encode(), "PATCH")[0] in (200, 202))

    def keep_busy(self, is_done):
        while not is_done():
            number = next(self.busy_numbers)
            status, receipt = self.at_lab(self.busy, "/v1/deposits?name=busy.mgf", library([number]).encode())
            if status in (200, 201):
                self.busy_receipts[number] = receipt

    def make(self, busy_deposits):
        for lab in self.labs:
            for place in range(FILES_PER_LAB - 1):
                self.receipts[lab, place] = until("a deposit is saved", lambda: (reply := self.deposit(lab, place))[0] in (200, 201) and reply[1])
            self.withdraw(lab, WITHDRAWN)
            self.run("admin", "retire", lab, self.receipts[lab, RETIRED]["deposit"], "--yes")
        for name in ("ada", "bo", "cy", "di", "thrifty", "gone", "renewed"):
            self.tokens[name] = self.run("admin", "add-researcher", name)
        self.run("admin", "add-to-group", "consortium", "ada", "bo", "cy")
        self.run("admin", "revoke-researcher", "gone")
        self.run("admin", "certify", "admin", "former", "--out", self.mesh.folder / "former")
        self.run("admin", "revoke-certificate", "former")
        self.set_policy("solo", researchers={"ada": "blocked", "di": "trusted"}, daily_budget=15_000)
        self.set_policy(self.pair, everyone="blocked", groups={"consortium": "standard"}, researchers={"researcher-0000": "trusted"})
        self.set_policy(self.trio, researchers={"bo": "blocked", "di": "blocked"})
        until("the deposits are searched", lambda: self.found_at("solo") == self.owed_by("solo"))
        # A node that is killed may forget the use of under 1% of a budget.
        until("a budget is used", lambda: "solo" in self.search("thrifty", [*self.peptides("solo", 0)] * 60)[1].get("coverage", {}).get("covered", {}))
        self.hits_before_suspension = until("a lab is searched", lambda: (found := self.found_at(self.suspended)) == self.owed_by(self.suspended) and found)
        self.run("admin", "suspend-lab", self.suspended)
        need("a lab leaves", self.at_lab(self.left, "/v1/membership", method="DELETE")[0] == 200)

        stop(self.mesh, *self.absent)
        until("the directory has a leader", lambda: '"leading"' in self.run("status", "--json"))
        with ThreadPoolExecutor(4) as curators:
            list(curators.map(self.keep_busy, [lambda: len(self.busy_receipts) >= busy_deposits] * 4))
        for lab in self.members:
            self.receipts[lab, FILES_PER_LAB - 1] = until("a deposit is saved", lambda: (reply := self.deposit(lab, FILES_PER_LAB - 1))[0] in (200, 201) and reply[1])
        self.withdraw(self.trio, MISSED)
        self.set_policy(self.trio, researchers={"cy": "blocked", "di": None})
        self.run("admin", "remove-from-group", "consortium", "bo")
        self.run("admin", "revoke-lab", self.revoked)
        self.run("admin", "revoke-certificate", self.stolen["name"])
        self.tokens["replaced"], self.tokens["renewed"] = self.tokens["renewed"], self.run("admin", "add-researcher", "renewed")
        time.sleep(11)  # Each of these is promised to hold within 10 s.

    def is_removed(self, lab, place):
        return place in (WITHDRAWN, RETIRED) or (lab, place) == (self.trio, MISSED)

    def owed_by(self, lab):
        return {(peptide(number), receipt["deposit"]) for (at, place), receipt in self.receipts.items() if at == lab and not self.is_removed(lab, place)
                for number in self.peptides(lab, place)}

    def search(self, researcher, peptides, gateway=0):
        spectra = [spectrum_of(peptide(number)) for number in peptides]
        status, answer = call(self.mesh.layout["gateways"][gateway] + "/v1/search", self.tokens[researcher], json.dumps({"spectra": spectra, "deadline_ms": 5000}).encode())
        return status, answer if status == 200 else {}

    def hits(self, peptides):
        return [hit for result in self.search("researcher-0000", peptides)[1].get("results", []) for hit in result["hits"] if hit["score"] > 0.99]

    def found_at(self, lab):
        hits = self.hits(number for place in range(FILES_PER_LAB) for number in self.peptides(lab, place))
        return {(hit["peptide"], hit["deposit"]) for hit in hits if hit["lab"] == lab}

    def observe(self):
        """All that must stay the same. The busy lab is judged by its receipts."""
        seen, peptides = {}, [number for key in self.receipts for number in self.peptides(*key)]
        without_busy = lambda labs: {lab: value for lab, value in labs.items() if lab != self.busy}
        for researcher in self.tokens.keys() - {"thrifty"}:
            for gateway in (0, 1):
                status, answer = self.search(researcher, peptides, gateway)
                coverage = answer.get("coverage", {})
                seen["coverage", researcher, gateway] = status, *(without_busy(coverage.get(part, {})) for part in ("covered", "missing", "retired"))
                seen |= {("hits", researcher, gateway, number): result for number, result in zip(peptides, answer.get("results", []))}
        for lab, place in self.receipts:
            answer = call(f"{self.mesh.layout['gateways'][0]}/v1/peptides?deadline_ms=5000&peptide={peptide(self.peptides(lab, place)[0])}", self.tokens["researcher-0000"])[1]
            seen["look-up", lab, place] = (answer or {}).get("labs")
        for lab in [*self.members, self.suspended]:
            for place, node in enumerate(self.labs[lab]):
                # A node that is absent must come to agree with the first.
                place = 0 if node in self.absent else place
                seen["deposits", node["name"]] = (self.at_lab(lab, "/v1/deposits", node=place)[1] or {}).get("deposits")
                seen["policy", node["name"]] = self.at_lab(lab, "/v1/policy", node=place)
        seen["search log"] = [row for row in (self.at_lab("solo", "/v1/searches")[1] or {}).get("searchers", []) if row["researcher"] == "thrifty"]
        seen["groups"] = self.run("admin", "groups")
        status = json.loads(self.run("status", "--json", "--all"))
        seen["researchers"] = status["researchers"]
        for lab in status["labs"]:
            fields = ["contact", "suspended", "revoked", "has_left", "retired"] + ["deposits", "spectra"] * (lab["name"] != self.busy)
            seen["status", lab["name"]] = [lab[field] for field in fields]
        return seen

    def stop_all(self, how):
        for node in (running := [node for node in self.mesh.layout["nodes"] if not is_gone(node["pid"])]):
            with suppress(ProcessLookupError):
                os.kill(node["pid"], how)
        until("all nodes have stopped", lambda: all(is_gone(node["pid"]) for node in running))
        if not is_gone(self.up):
            os.kill(self.up, signal.SIGTERM)
        until("`up` has stopped", lambda: is_gone(self.up))

    def start_all(self, by_up):
        self.binary, self.absent = BINARY, [self.stolen]
        nodes = self.mesh.layout["nodes"]
        for node in nodes:
            node["argv"][0] = BINARY
        for node in self.labs["solo"] if by_up else nodes:
            start(self.mesh, node)
        if by_up:
            up = self.mesh.spawn(up_command(self.mesh.folder))
            assert comes_up(up, self.mesh.folder, 130), "`up` does not resume"
            self.up, pids = up.pid, {node["name"]: node["pid"] for node in layout_in(self.mesh.folder)["nodes"]}
            for node in nodes:
                node["pid"] = pids.get(node["name"], node["pid"])

    def gets_in(self, folder):
        for replica in replicas_of(self.mesh):
            with suppress(OSError):
                if Link(replica, credentials(folder), DIRECTORY).call(STATUS)[0]:
                    return True

    def watch_for_revivals(self, is_done, faults):
        """From the first moment on, and not only once the mesh has settled."""
        is_out = lambda lab, place: self.is_removed(lab, place) or lab in (self.suspended, self.left, self.revoked)
        removed = [number for key in self.receipts if is_out(*key) for number in self.peptides(*key)]
        revoked_keys = [keys_of(self.mesh, self.stolen), keys_of(self.mesh, self.labs[self.revoked][0]), self.mesh.folder / "former"]
        while not is_done.wait(0.05):
            faults |= {f"{hit['lab']} shows deposit {hit['deposit']} again" for hit in self.hits(removed)}
            faults |= {f"the token {name} works" for name in ("gone", "replaced") if self.search(name, [0])[0] == 200}
            faults |= {f"the key of {folder.name} works" for folder in revoked_keys if self.gets_in(folder)}
            for researcher, lab in (("ada", "solo"), ("bo", self.pair), ("cy", self.trio)):
                results = self.search(researcher, self.peptides(lab, 0))[1].get("results", [])
                faults |= {f"{lab} answers {researcher}" for result in results for hit in result["hits"] if hit["lab"] == lab}

    def faults_after_start(self, before, by_up=False):
        faults, is_done, after = set(), threading.Event(), {}
        with ThreadPoolExecutor(1) as watcher:
            watching = watcher.submit(self.watch_for_revivals, is_done, faults)
            try:
                self.start_all(by_up)
                needed = [node for node in self.mesh.layout["nodes"] if node is not self.stolen and node.get("lab") not in (self.left, self.revoked)]
                unwell = lambda: {f"{node['name']} is not healthy" for node in needed if call(node["status_url"] + "/healthz")[0] != 200}
                within(60, lambda: not unwell())
                faults |= unwell()
                within(15, lambda: after.update(without_added_fields(self.observe(), before)) or after == before)
            finally:
                is_done.set()
            watching.result()
        return faults | differences(before, after) | set(self.faults_of_files())

    def faults_of_files(self):
        numbers = list(self.busy_receipts)
        found = {(hit["peptide"], hit["deposit"]) for first in range(0, len(numbers), 200) for hit in until("a search is answered", lambda: self.hits(numbers[first:first + 200]))}
        if lost := [number for number, receipt in self.busy_receipts.items() if (peptide(number), receipt["deposit"]) not in found]:
            yield f"{len(lost)} of the busy lab's {len(numbers)} deposits are not found"
        for (lab, place), receipt in self.receipts.items():
            for node in self.labs[lab] if lab in self.members and place != RETIRED else []:
                is_right = lambda: Path(node["data_dir"], "log", receipt["digest"] + ".deposit").exists() != self.is_removed(lab, place)
                if node is not self.stolen and not within(15, is_right):
                    yield f"{node['name']} {'keeps' if self.is_removed(lab, place) else 'lacks'} the file of deposit {receipt['deposit']}"
        need("a key that was not revoked works", self.gets_in(self.mesh.folder / "admin"))

    def faults_in_use(self):
        for lab in self.members:
            for place in range(FILES_PER_LAB):
                status, receipt = self.deposit(lab, place)
                if status != (409 if self.is_removed(lab, place) else 200) or status == 200 and receipt["deposit"] != self.receipts[lab, place]["deposit"]:
                    yield f"{lab} answers file {place} again with {status} {receipt}"
            status, receipt = self.deposit(lab, FILES_PER_LAB)
            if status != 201 or receipt["deposit"] != self.receipts[lab, FILES_PER_LAB - 1]["deposit"] + 1 or not within(10, lambda: self.hits(self.peptides(lab, FILES_PER_LAB))):
                yield f"{lab} answers a new file with {status} {receipt}, or does not find it"
        yield from (f"{lab} takes a deposit" for lab in (self.left, self.revoked) if self.deposit(lab, FILES_PER_LAB)[0] in (200, 201))
        self.run("admin", "reinstate-lab", self.suspended)
        if not within(15, lambda: self.found_at(self.suspended) == self.hits_before_suspension):
            yield "the reinstated lab has other hits than before"


def upgrade(how, busy_deposits=0, by_up=False):
    flags = "--labs", 7, "--lab-replicas", 2, "--hot-labs", 2, "--spectra-per-lab", 5000
    with staged(*flags, binary=OLD) as mesh:
        (history := History(mesh)).make(busy_deposits)
        need("the old mesh finds what it should", all(history.found_at(lab) == history.owed_by(lab) for lab in history.members))
        before = history.observe()
        need(f"the old mesh answers steadily: {(changes := differences(before, history.observe()))}", not changes)
        need("the search log has the use of the budget", before["search log"])
        (curator := threading.Thread(target=history.keep_busy, args=[(is_stopped := threading.Event()).is_set], daemon=True)).start()
        time.sleep(1)
        history.stop_all(how)
        is_stopped.set(), curator.join()
        faults = history.faults_after_start(before, by_up)
        history.stop_all(signal.SIGKILL)
        faults |= {f"at the second start, {fault}" for fault in history.faults_after_start(before) - faults}
        faults |= set(history.faults_in_use())
        print(f"compared {len(before)} answers, and looked for {len(history.receipts) + len(history.busy_receipts)} deposits")
        return "\n  ".join(sorted(faults)[:20])


def after_a_clean_stop():
    return upgrade(signal.SIGTERM)


def after_a_kill():
    return upgrade(signal.SIGKILL)


def after_a_long_history():
    """The directory now keeps the older records of such a lab in files of their own."""
    return upgrade(signal.SIGKILL, busy_deposits=5000)


def when_up_resumes():
    return upgrade(signal.SIGTERM, by_up=True)


judge(after_a_clean_stop, after_a_kill, after_a_long_history, when_up_resumes)
