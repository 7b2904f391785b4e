"""OPS-1: "`status` exits with 2 if any node is in trouble."

All gateways but one restart behind a firewall that keeps them from a region's regionals. Every answer of theirs
is partial, so `status` must not call all well, and must name the labs. With CONTROL=1 there is no firewall."""
import json
import os
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged, stop
from checks.harness.spectra import noise
from checks.harness.verdict import judge, until

CONTROL = bool(os.environ.get("CONTROL"))


def status_shows_it():
    with staged("--labs", 8, "--spectra-per-lab", 20000, "--wan", "global", "--network-faults") as mesh:
        until("an answer is complete", lambda: (mesh.search(noise(5))[1] or {}).get("status") == "complete", 60)
        set_faults(mesh, "" if CONTROL else cuts(mesh.nodes("gateway")[:-1], mesh.named("regional-3")))
        time.sleep(0.5)
        for node in mesh.nodes("gateway")[:-1]:
            stop(mesh, node)
            mesh.restart(node)
        time.sleep(25)
        missing, status = mesh.search(noise(200))[1]["coverage"]["missing"], mesh.run("status", "--json")
        until("answers lack a lab", lambda: missing or CONTROL, 0)
        if missing and status.returncode == 0:
            return f"answers lack {missing}, but `status` exits with 0"
        gaps = {lab["name"]: lab.get("missing_at", {}) for lab in json.loads(status.stdout)["labs"]}
        print(status.returncode, gaps)
        unnamed = [lab for lab, reason in missing.items() if reason == "unreachable" and mesh.nodes("gateway")[0]["name"] not in gaps[lab]]
        return f"`status` does not say that the first gateway lacks {unnamed}" if unnamed else None


judge(status_shows_it)
