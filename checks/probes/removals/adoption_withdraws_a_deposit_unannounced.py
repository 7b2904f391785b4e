"""W224. withdrawal.md: a withdrawal is for good.

A crash leaves a replacement without a number. `lab deposits` lists its file as set aside, and advises `lab settle --adopt`. That must leave the
old deposit alone until `--replace` names it. With `control` the file replaces nothing, and goes beside it."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, within

with staged("--labs", 1) as mesh, ThreadPoolExecutor() as pool:
    (node,), replicas = mesh.nodes("lab"), mesh.nodes("directory")
    need("the first reading", mesh.deposit(0, library([1, 2]).encode()) == 201)
    with paused(*replicas):
        pool.submit(mesh.at_lab, 0, "/v1/deposits?name=run.mgf" + "&replace=1" * ("control" not in sys.argv), library([1, 3]).encode())
        need("the node has the file", within(10, lambda: len(list(Path(node["data_dir"], "log").glob("*.deposit"))) == 2, pause=0.001))
        stop(mesh, node, *replicas)
    for each in [*replicas, node]:
        start(mesh, each)
    all_well([node], 60)
    need("the file is set aside", "Set aside" in mesh.run("lab", "deposits", "--lab", "lab-0000").stdout)
    adopt = ["lab", "settle", "--adopt", "--lab", "lab-0000"]
    for flags in [], ["--replace=7"]:
        said = mesh.run(*adopt, *flags, *["--beside=1"] * ("control" in sys.argv))
        print(said.stdout, said.stderr)
        if "control" in sys.argv:
            sys.exit(not within(20, lambda: [it["withdrawn"] for it in listed(mesh)] == [False, False]))
        if "add --replace=1" not in said.stderr or [it["withdrawn"] for it in listed(mesh)] != [False]:
            sys.exit(1)
    mesh.run(*adopt, "--replace=1")
    sys.exit(not within(20, lambda: [it["withdrawn"] for it in listed(mesh)] == [True, False]))
