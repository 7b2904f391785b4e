"""W300. directory.md: "Any number of replicas may crash, pause or be cut off."

All machines lose power, which takes the replicas' witnesses. All but one replica come back on their own disks.
A majority now runs, so the deposit should be searched. With `control` the third replica returns too."""
import sys

from checks.harness.nodes import health, witness_of
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    nodes, replicas = mesh.layout["nodes"], mesh.nodes("directory")
    until("a receipt", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
    until("the deposit is searched", lambda: mesh.ask("AEFVEVTK")[0])
    witnesses = [witness_of(replica) for replica in replicas]
    stop(mesh, *nodes)
    for witness in witnesses:
        witness.unlink()
    for node in nodes:
        if node is not replicas[-1] or "control" in sys.argv:
            start(mesh, node)
    print("a search finds", found := within(30, lambda: mesh.ask("AEFVEVTK")[0]), "\nthe first replica:", health(replicas[0]))
sys.exit(not found)
