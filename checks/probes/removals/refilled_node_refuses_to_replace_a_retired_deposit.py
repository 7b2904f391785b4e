"""TH7. copies.md: for a file that "has a scan of withdrawn or retired deposit N", the answer is `--replace=N`. `--digest` is needed "if it has none, or N is
lost".

A deposit of a lab of two is retired, and one node then refills an empty disk. That node asks about a new version, and advises `--replace=1`. It must obey that.
With `control`, the node keeps its disk."""
import shutil
import sys

from checks.harness.curating import command
from checks.harness.nodes import all_well, url
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import at_node
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    first, second = nodes = mesh.nodes("lab")
    until("the deposit", lambda: mesh.deposit(0, library(range(50)).encode()) == 201)
    need("its retirement", mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == 0)
    stop(mesh, second)
    if "control" not in sys.argv:
        shutil.rmtree(second["data_dir"])
    start(mesh, second)
    all_well(nodes)
    (file := mesh.folder / "clean.mgf").write_text(library(range(40)))
    question = until("a question", lambda: (it := at_node(mesh, second, "/v1/deposits?name=clean.mgf", file.read_bytes()))[0] == 409 and it[1]["detail"])
    print(question)
    need("it advises the flag", "--replace=1" in question)
    is_replaced = command(mesh, "deposit", file, "--replace=1", "--url", url(second))
sys.exit(not is_replaced)
