"""A moved node "confirms no change until every gateway has shut the old one out. In a lab of three, the other two must have done so too" (operating.md;
MOVE-1, CTX-3).

The scene of TO1. Nodes a and b lose the directory and node c. The operator moves a, whose handover rightly waits for b. A further node d then joins and starts,
and lists all three. If the lab confirms a correction that removes a disease, no answer may show that disease 12 s later. With `control`, d does not join."""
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
from checks.harness.verdict import need, until, within

SITE, OTHERS = 5000, 5001


class TwoGroups(OperatedMesh):
    def start(self, *names: str) -> None:
        """The firewall knows a node's place by its group."""
        own = os.getegid()
        for name in names:
            os.setegid(SITE if name in ("a", "b") else OTHERS)
            super().start(name)
        os.setegid(own)


def drop(group: int, ports: str) -> None:
    nft(f"add rule ip cuts out meta skgid {group} tcp dport {{ {ports} }} drop\n")


isolate()
with founded(TwoGroups) as mesh:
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
    drop(SITE, "7000, 7100-7102, 7602-7604")
    drop(OTHERS, "7600, 7601")
    time.sleep(10)

    mesh.http["new"], mesh.curators["new"] = mesh.new_address(), mesh.curators["a"]
    for old, new in ((f"{mesh.folder}/a/", f"{mesh.folder}/new/"), (mesh.http["a"], mesh.http["new"]), (addresses["a"], mesh.at(7603))):
        relist("new", old, new)
    mesh.admin("invite", "hill", "--node", "a", "--replace")
    joined = mesh.try_to_join("a", folder="new")
    print("join exits with", joined.returncode, joined.stdout.strip(), joined.stderr.strip())
    need("the new machine is in a handover", joined.returncode == 3)
    relist("c", addresses["a"], mesh.at(7603))
    mesh.restart("c")
    mesh.start("new")
    until("both run", lambda: mesh.health("c") and mesh.health("new"))
    if "control" not in sys.argv:
        mesh.admin("invite", "hill", "--node", "d", "--add-node", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])
        peers = [word for port in (7601, 7602, 7603) for word in ("--peer", mesh.at(port))]
        need("a further node joins", mesh.try_to_join("d", "--peer-listen", mesh.at(7604), *peers).returncode in (0, 3))
        mesh.start("d")
    print("the handover is over:", within(20, lambda: mesh.health("new") == 200))

    is_confirmed = curate("lab", "context", 1, "--disease", "", "--retry-for", 10) == 0
    time.sleep(12)
    answers = Counter()
    for nth in range(40):
        answers["filtered" if nth % 2 else "plain", *ask(nth // 2 % 2, **{"where": {"disease": ["malaria"]}} if nth % 2 else {})] += 1
        time.sleep(0.1)
    print(*[f"{count} times: {answer}" for answer, count in answers.items()], sep="\n")
    sys.exit(is_confirmed and any(disease or kind == "filtered" and has_hit for kind, _, _, has_hit, disease in answers))
