"""TH6. copies.md: "a warning in its receipt names the deposits that it has doubled", or else "its receipt says that it could not be compared".

A power cut leaves zeros in a table of hashes, which is never synced. Four plain uploads then each double 50 scans of deposit 1, and each receipt must have a
warning. With `control`, the table stays whole.

With `refilling`, one node of three gets an empty disk, and one such upload as soon as it takes any. With `racing`, ten pairs of copies go to two nodes at
once."""
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import at_node
from checks.harness.verdict import need, within

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    def warnings(node, first, count=50, ending=""):
        body = (library(range(first, first + count)) + ending).encode()
        receipt = within(40, lambda: (it := at_node(mesh, node, "/v1/deposits?name=run.mgf", body))[0] in (200, 201) and it[1], pause=0.02)
        need("a receipt", receipt)
        return receipt.get("warnings", [])

    nodes = mesh.nodes("lab")
    node = nodes[0]
    if "racing" in sys.argv:
        with ThreadPoolExecutor() as threads:
            pairs = [list(threads.map(warnings, nodes[:2], [100 * nth] * 2, [50] * 2, ["", "\n"])) for nth in range(10)]
        said = [one + other for one, other in pairs]
    elif "refilling" in sys.argv:
        for nth in range(100):
            warnings(node, 100 * nth)
        stop(mesh, node)
        shutil.rmtree(node["data_dir"])
        start(mesh, node)
        said = [warnings(node, 9900, ending="\n")]
    else:
        warnings(node, 0, 3000)
        stop(mesh, node)
        need("a table", tables := list(Path(node["data_dir"]).glob("hashes/held/*")))
        for table in tables * ("control" not in sys.argv):
            with table.open("r+b") as file:
                file.seek(4096)
                file.write(bytes(4096))
        start(mesh, node)
        all_well(nodes)
        said = []
        for nth in range(4):
            time.sleep(3)
            said.append(warnings(node, 100 * nth))
    print(*said, sep="\n")
sys.exit(not all(said))
