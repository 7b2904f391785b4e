"""O33. guide/tree.md: to move a replica, "in its own file, put the new address at its place in `directory`". TREE-2: no edit elsewhere.

Each replica in turn moves to the address that the one before has left. With `control` each takes a fresh address."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    places = [mesh.at(7110), *([mesh.at(7111), mesh.at(7112)] if "control" in sys.argv else mesh.directory[:2])]
    for slot, replica in enumerate(mesh.replicas):
        mesh.stop(replica)
        file = mesh.folder / replica / "node.toml"
        file.write_text(file.read_text().replace(mesh.directory[slot], places[slot]))
        mesh.start(replica)
        if not within(45, lambda: mesh.run("status").returncode == 0):
            print(f"stuck after the move of slot {slot}", mesh.run("status").stdout.partition("Tiers")[0], sep="\n")
            print({it: mesh.health(it) for it in mesh.replicas}, "a deposit:", mesh.try_to_deposit("hill", 2)[0], mesh.log(replica)[-300:])
            sys.exit(1)
        time.sleep(10)
    print("all have moved; a deposit:", mesh.try_to_deposit("hill", 2)[0])
