"""O24. OPS-4: "`join` with a new invitation on the old folder gives a new key". It refuses only "a flag that contradicts that file".

A node joins again with the same two --peer flags in the other order. With `control`, the order is the same."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

with founded(OperatedMesh) as mesh:
    own, peers = mesh.new_address(), [f"--peer={mesh.new_address()}" for _ in range(2)]
    mesh.join("hill", "hill", "--peer-listen", own, *peers, start=False)
    mesh.invite("hill")
    done = mesh.try_to_join("hill", "--peer-listen", own, *(peers if "control" in sys.argv else peers[::-1]))
    print(done.stdout + done.stderr)
    sys.exit(done.returncode != 0)
