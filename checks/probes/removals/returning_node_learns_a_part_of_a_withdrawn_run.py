"""TH1. Contract, section 8: an upload "that has any scan of a withdrawn deposit N gets 409". copies.md: "The lab's other nodes copy" a withdrawn deposit's
hashes.

One node of three is down while a run of 200 scans is deposited with `--keep-unidentified` and labels for 20, and is withdrawn. As that node comes back, it is
sent the run and its table without that flag, and refuses them. Later every node must refuse the other 180 scans. With `control`, the run is not sent again.

With `lost`, the lab has one node, which loses both folders of hashes. It asks about every upload until the run is sent without the flag, and must go on
asking."""
import shutil
import sys
import time
from pathlib import Path

from checks.harness.curating import command
from checks.harness.nodes import all_well, url
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import at_node, await_count, hits_of, listed
from checks.harness.verdict import need, until, within
from checks.probes.kits.unidentified_runs import write_run, write_table

LOST = "lost" in sys.argv

with staged("--labs", 1, "--lab-replicas", 1 if LOST else 3) as mesh:
    nodes = mesh.nodes("lab")
    first, last = nodes[0], nodes[-1]
    run, table = write_run(mesh.folder / "run.mgf", range(1, 201)), write_table(mesh.folder / "run.tsv", range(1, 21))

    def deposit(node, *flags):
        return command(mesh, "deposit", run, "--identifications", table, "--url", url(node), *flags)

    def upload_the_others(node):
        return at_node(mesh, node, "/v1/deposits?name=others.mgf", library(range(21, 201)).encode())[0]

    if not LOST:
        stop(mesh, last)
    need("the run", deposit(first, "--keep-unidentified"))
    need("its withdrawal", command(mesh, "withdraw", 1, "--yes", "--url", url(first)))
    until("the file is erased", lambda: not list(Path(first["data_dir"]).glob("log/*.deposit")))
    need("the lab knows its scans", upload_the_others(first) == 409)
    if LOST:
        time.sleep(3)
        stop(mesh, last)
        for folder in [*mesh.folder.rglob("*withdrawn-hashes"), Path(last["data_dir"]) / "hashes"]:
            shutil.rmtree(folder)
    start(mesh, last)
    need("the node listens", within(40, lambda: at_node(mesh, last, "/v1/deposits")[0] == 200, pause=0.02))
    if "control" not in sys.argv:
        need("the run is refused", not deposit(last))
    all_well(nodes)
    time.sleep(10)
    print("the other scans get", {node["name"]: upload_the_others(node) for node in nodes})
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print("a withdrawn scan is found in", found := [hit["deposit"] for hit in hits_of(mesh, peptide_number(100))])
sys.exit(bool(found))
