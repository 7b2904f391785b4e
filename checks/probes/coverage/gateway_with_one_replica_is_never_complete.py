"""OPS-4, directory.md: after a replica's address has changed, "other nodes can be corrected later, since they need to reach only one replica".

Two replicas move to new addresses, one after the other, as that page says. The directory is whole, and the gateways still reach the third replica.
Their answers must be complete. With CONTROL=1 the replicas are replaced at their old addresses."""
import shutil
import time
from checks.harness.machine import CONTROL
from checks.harness.nodes import configure, health, setting
from checks.harness.ports import free_address
from checks.harness.random_load import Load, good_share, tally
from checks.harness.scene import end_node, staged
from checks.harness.spectra import entry
from checks.harness.users import await_complete
from checks.harness.verdict import judge, until


def one_replica_is_enough():
    with staged("--labs", 8, "--spectra-per-lab", 10000, "--wan", "global") as mesh:
        await_complete(mesh)
        replicas = mesh.nodes("directory")
        addresses = setting(replicas[0], "directory")
        for slot in (2, 1):
            addresses[slot] = addresses[slot] if CONTROL else free_address()
            for replica in replicas:
                end_node(replica)
                configure(replica, "directory", addresses)
            configure(replicas[slot], "listen", addresses[slot])
            shutil.rmtree(replicas[slot]["data_dir"])
            for replica in replicas:
                mesh.restart(replica)
            until("the directory is back", lambda: all(health(replica)[0] == 200 for replica in replicas))
            until("a lab takes a deposit", lambda slot=slot: mesh.deposit(slot, entry("PEPTIDEWWK")) == 201)
        time.sleep(20)
        loads = {node["name"]: Load(mesh, 5, url=node["status_url"], seconds=10) for node in mesh.nodes("gateway")}
        time.sleep(10)
        counts = {name: tally(load.stop()) for name, load in loads.items()}
        for node in mesh.nodes("gateway"):
            print(node["name"], counts[node["name"]], health(node))
        if short := [name for name, one in counts.items() if good_share(one) < 0.9]:
            return f"{len(short)} of {len(counts)} gateways give partial answers"


judge(one_replica_is_enough)
