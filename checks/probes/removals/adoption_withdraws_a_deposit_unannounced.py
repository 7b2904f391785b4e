"""W224. withdrawal.md: a withdrawal is for good.

A crash leaves a replacement without a number. `lab deposits` lists its file as set aside, and advises `lab settle --adopt`. If that withdraws the
old deposit, the list or the command must say so. With `control` the file replaces nothing."""
import re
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
    said = "".join(mesh.run("lab", *words, "--lab", "lab-0000").stdout for words in (["deposits"], ["settle", "--adopt"]))
    print(said)
    need("the file is adopted", "Set aside" in said and within(20, lambda: len(listed(mesh)) == 2))
    sys.exit(within(5, lambda: listed(mesh)[0]["withdrawn"]) and not re.search("replac|withdr", said))
