"""guide/watching.md: `status` "exits with 2 if any is in trouble", and "each finding names its node".

One node of each kind is killed, paused and cut off in turn. `status` must come to name that node and no other, and be content once it is back.
With `control`, there is no fault, and it must name nobody."""
import json
import os
import signal
import sys

from checks.harness.scene import crash, staged
from checks.harness.silent_cuts import Network, isolate
from checks.harness.verdict import within

isolate()
with staged("--labs", 1, "--lab-replicas", 3, "--spectra-per-lab", 200) as mesh:
    def named():
        done = mesh.run("status", "--json")
        status = json.loads(done.stdout)
        names = {f"directory-{slot}" for slot, line in enumerate(status["directory"]) if line["trouble"]}
        names |= {line["name"] for line in status["nodes"] if line["trouble"]}
        for lab in status["labs"] or []:
            # That a lab is left with one leaf is true, and blames the leaf.
            names |= {it["node"] or lab["name"] for it in lab["findings"] if it["cause"] != "one_leaf"}
        return done.returncode, names

    network, wrong = Network(mesh), []
    faults = {
        "killed": (lambda node: crash(mesh, node), network.start),
        "paused": (lambda node: os.kill(node["pid"], signal.SIGSTOP), lambda node: os.kill(node["pid"], signal.SIGCONT)),
        "cut off": (lambda node: network.drop([node], network.nodes), lambda _: network.heal()),
    }
    for node in [] if "control" in sys.argv else [mesh.named(kind)[-1] for kind in ("directory", "gateway", "regional", "leaf", "lab")]:
        for fault, (begin, end) in faults.items():
            if not within(60, lambda: named() == (0, set())):
                sys.exit(f"before {node['name']} is {fault}, status says {named()}")
            begin(node)
            if not within(40, lambda node=node: named() == named() == (2, {node["name"]})):
                wrong.append(f"{node['name']} is {fault}, and status says {named()}")
            end(node)
            print(node["name"], fault, wrong, flush=True)
    if not within(60, lambda: named() == (0, set())):
        wrong.append(f"all nodes are well, and status says {named()}")
    print("\n".join(wrong) or "holds")
    sys.exit(bool(wrong))
