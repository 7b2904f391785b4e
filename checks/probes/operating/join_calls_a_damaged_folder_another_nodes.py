"""OPS-4. operating.md: "On a new machine, restore its folder with the old keys before you join, since they open its contexts."

The restored folder has no `node.toml`, and a whole key and certificate, but its `authority.pem` is cut short. `join` must not call it another node's and
send the operator to an empty folder, where the contexts are lost. With `control` the file is whole."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

with founded(OperatedMesh) as mesh:
    mesh.join("hill", start=False)
    (mesh.folder / "hill/node.toml").unlink()
    if "control" not in sys.argv:
        (mesh.folder / "hill/authority.pem").write_text("")
    mesh.invite("hill", replace=True)
    joined = mesh.try_to_join("hill")
    print("join exits with", joined.returncode, joined.stderr)
    sys.exit("choose a new --dir" in joined.stderr)
