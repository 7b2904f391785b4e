"""deposits.md: `--replace` saves a new reading under a new number, keeps the context, and withdraws the old deposit.

While a corrected reading is being copied over a slow link between a lab's nodes, the old files are sent once more with `--replace`, which changes nothing.
Both commands succeed. The run must then be searched once. With `control` the old files are sent without `--replace`."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.curating import command, searched
from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, within

SCANS = 8000


def deposit(rows, node, *flags):
    (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\n" + "".join(f"{it}\t{peptide_number(it)}\n" for it in range(1, rows + 1)))
    return command(mesh, "deposit", mesh.folder / "run.mgf", "--identifications", table, "--prefiltered", "--url", node["status_url"], *flags)


with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh, ThreadPoolExecutor() as pool:
    first, second, _ = mesh.nodes("lab")
    (mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(it), SCANS=it) for it in range(1, SCANS + 1)))
    need("the first deposit", deposit(200, second))
    time.sleep(2)
    set_faults(mesh, slow_links([first], 2))
    time.sleep(1)
    replacing = pool.submit(deposit, SCANS, first, "--replace=1")
    need("the node has the new reading", within(30, lambda: len(list(Path(first["data_dir"], "log").glob("*.deposit"))) == 2, pause=0.02))
    time.sleep(0.3)
    deposit(200, second, *([] if "control" in sys.argv else ["--replace"]))
    need("the replacement was still under way", not replacing.done())
    has_receipt = replacing.result()
    set_faults(mesh)
    time.sleep(12)
    print("the run is searched in", found := searched(mesh))
sys.exit(has_receipt and len(found) != 1)
