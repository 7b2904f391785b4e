#!/usr/bin/env python3
"""OPS-1: "`status` exits with 2 if any node is in trouble."

All gateways but one lack a region's regionals in `aggregators`, as when a region was added and they were not restarted. Every answer of theirs
is partial, so `status` must not call all well, and must name the labs. With CONTROL=1 they are restarted with the whole list."""
import json
import os
import time

from lab_faults import config, configure, stop
from scene import judge, noise, staged, until

CONTROL = bool(os.environ.get("CONTROL"))


def status_shows_it():
    with staged("--labs", 8, "--spectra-per-lab", 20000, "--wan", "global") as mesh:
        until("an answer is complete", lambda: (mesh.search(noise(5))[1] or {}).get("status") == "complete", 60)
        unknown = [config(node)["role"]["aggregator"]["listen"] for node in mesh.nodes("aggregator") if node["name"].startswith("regional-3") and not CONTROL]
        for node in mesh.nodes("gateway")[:-1]:
            stop(mesh, node)
            configure(node, "aggregators", [address for address in config(node)["role"]["gateway"]["aggregators"] if address not in unknown])
            mesh.restart(node)
        time.sleep(25)
        missing, status = mesh.search(noise(200))[1]["coverage"]["missing"], mesh.run("status", "--json")
        if missing and status.returncode == 0:
            return f"answers lack {missing}, but `status` exits with 0"
        gaps = {lab["name"]: lab.get("missing_at", {}) for lab in json.loads(status.stdout)["labs"]}
        print(status.returncode, gaps)
        unnamed = [lab for lab, reason in missing.items() if reason == "unreachable" and mesh.nodes("gateway")[0]["name"] not in gaps[lab]]
        return f"`status` does not say that the first gateway lacks {unnamed}" if unnamed else None


judge(status_shows_it)
