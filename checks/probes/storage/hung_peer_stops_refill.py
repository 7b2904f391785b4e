"""deposits.md: a node that has missed deposits "refills from its peers by itself", and promises.md lets one node of a lab have a bad disk.
If the disk of the peer that it asks first hangs, that peer sends `Working` for ever. The node never asks its other peer, which has the file,
and indexes nothing that comes later. Give `control` as an argument to kill that peer instead."""
import os, sys, time

from pathlib import Path
from checks.harness.nodes import config, health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import within

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    late, *others = mesh.nodes("lab")
    hung, good = sorted(others, key=lambda node: config(late)["role"]["lab"]["peers"].index(config(node)["role"]["lab"]["peer_listen"]))
    stop(mesh, late)
    assert at_node(mesh, good, "/v1/deposits?name=one.mgf", entry("PEPTIDEWWK"))[0] == 201
    time.sleep(1)
    if "control" in sys.argv:
        stop(mesh, hung)
    else:
        (file,) = Path(hung["data_dir"], "log").glob("*.deposit")
        file.unlink(), os.mkfifo(file)  # Reading it blocks, as on a dead file server.
    start(mesh, late)
    print("refilled within 90 s:", has_refilled := within(90, lambda: health(late)[0] == 200), health(late))
sys.exit(not has_refilled)
