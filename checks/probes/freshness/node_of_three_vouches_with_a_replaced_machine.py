"""TO1. "A correction takes effect within 10 s" (context.md; CTX-3), and "a machine that was replaced cannot come back" (operating.md; MOVE-1, REMOVE-8).

Two nodes of three share a site, which loses the directory and the third node, and keeps its leaves. The operator moves one of the two to a new machine
with `invite --replace`. Every gateway hears, so `join` exits with 0. The new machine and the third node confirm a correction that removes a disease.
No answer may then show the disease, or find the deposit by it.

With `withdrawal`, a gateway then joins the cut-off side, and the lab confirms a withdrawal and a deposit. That gateway must not cover the lab without them.
With `control`, the replaced machine is stopped."""
import json
import os
import sys
import time
from collections import Counter

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.silent_cuts import isolate, nft
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until

SITE, NEARBY, OTHERS = 5000, 5001, 5002


class ThreeGroups(OperatedMesh):
    def start(self, *names: str) -> None:
        """The firewall knows a node's place by its group."""
        own = os.getegid()
        for name in names:
            os.setegid(SITE if name in ("a", "b") else NEARBY if name in ("gateway-1", "regional-1", "leaf-1") else OTHERS)
            super().start(name)
        os.setegid(own)


def drop(group: int, ports: str) -> None:
    nft(f"add rule ip cuts out meta skgid {group} tcp dport {{ {ports} }} drop\n")


isolate()
with founded(ThreeGroups) as mesh:
    def curate(*words):
        done = mesh.run(*words, "--url", f"http://{mesh.http['c']}", "--token", mesh.curators["c"])
        print(*words, f"exits with {done.returncode}: {done.stderr.strip()}")
        return done.returncode

    def ask(gateway, **options):
        """The status, whether the lab is covered, whether it gave the hit, and the disease that it showed."""
        body = json.dumps({"spectra": [spectrum_of(peptide_number(1))], "context": True, **options}).encode()
        status, answer = call(f"http://{mesh.http[f'gateway-{gateway}']}/v1/search", mesh.token, body, timeout=5)
        if status != 200:
            return status, False, False, None
        context = answer.get("deposits", {}).get("hill", {}).get("1") or {}
        return answer["status"], "hill" in answer["coverage"]["covered"], bool(answer["results"][0]["hits"]), context.get("disease")

    def relist(node, old, new):
        config = mesh.folder / node / "node.toml"
        config.write_text(config.read_text().replace(old, new))

    addresses = {"a": mesh.at(7600), "b": mesh.at(7601), "c": mesh.at(7602)}
    for node, own in addresses.items():
        mesh.join("hill", node, "--peer-listen", own, *[word for other in addresses.values() if other != own for word in ("--peer", other)])
    path = "/v1/deposits?name=run-1.mgf&disease=malaria"
    first = until("a receipt", lambda: (reply := mesh.at_lab("c", path, library([1]).encode()))[0] in (200, 201) and reply[1])
    until("the lab is well", lambda: ask(0) == ("complete", True, True, "malaria") and mesh.run("status").returncode == 0)
    copy_folder(mesh.folder / "a", mesh.folder / "new")

    nft("add table ip cuts\nadd chain ip cuts out { type filter hook output priority 0; }\n")
    drop(SITE, "7000, 7100-7102, 7602, 7603")
    drop(OTHERS, "7600, 7601")
    time.sleep(10)
    print(mesh.run("status", "--lab", "hill").stdout)

    mesh.http["new"], mesh.curators["new"] = mesh.new_address(), mesh.curators["a"]
    for old, new in ((f"{mesh.folder}/a/", f"{mesh.folder}/new/"), (mesh.http["a"], mesh.http["new"]), (addresses["a"], mesh.at(7603))):
        relist("new", old, new)
    mesh.admin("invite", "hill", "--node", "a", "--replace")
    joined = mesh.try_to_join("a", folder="new")
    print("join exits with", joined.returncode, joined.stdout.strip(), joined.stderr.strip())
    need("the new machine joins", joined.returncode in (0, 3))
    if "control" in sys.argv:
        mesh.stop("a")
    relist("c", addresses["a"], mesh.at(7603))
    mesh.restart("c")
    mesh.start("new")
    until("both run", lambda: mesh.health("c") and mesh.health("new"))
    if "control" in sys.argv:
        for node in ("c", "new"):
            mesh.at_lab(node, "/v1/old-machines", method="DELETE")
    time.sleep(5)

    if "withdrawal" in sys.argv:
        drop(NEARBY, "7000, 7100-7102, 7200, 7300")
        drop(OTHERS, "7201, 7301")
        time.sleep(3)
        is_confirmed = [mesh.try_to_deposit("c", 2)[0] in (200, 201), curate("withdraw", first["digest"], "--yes") == 0]
        time.sleep(12)
        print("confirmed:", is_confirmed, "\ngateway-0:", mesh.search([1, 2], 0), "\ngateway-1:", answer := mesh.search([1, 2], 1))
        is_wrong = "hill" in (answer[1].get("covered") or {}) and (is_confirmed[0] and not answer[2][2] or is_confirmed[1] and bool(answer[2][1]))
    else:
        is_confirmed = [curate("lab", "context", 1, "--disease", "") == 0]
        time.sleep(12)
        answers = Counter()
        for nth in range(60):
            answers["filtered" if nth % 2 else "plain", *ask(nth // 2 % 2, **{"where": {"disease": ["malaria"]}} if nth % 2 else {})] += 1
            time.sleep(0.1)
        print(*[f"{count} times: {answer}" for answer, count in answers.items()], sep="\n")
        is_wrong = is_confirmed[0] and any(disease or kind == "filtered" and has_hit for kind, _, _, has_hit, disease in answers)
    need("the lab confirms its changes once the old machine is stopped", all(is_confirmed) or "control" not in sys.argv)
    sys.exit(bool(is_wrong))
