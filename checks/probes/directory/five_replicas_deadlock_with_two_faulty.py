"""Five replicas "can spare two", and any may be cut off (directory.md, promises.md). One is down, and the leader is cut off from two of the
other three. Those three are a majority, healthy and in touch with each other. But the one that still hears the leader refuses to vote, and the
leader never steps down, so the directory refuses everything for as long as the cut lasts."""
import json, sys, time
sys.dont_write_bytecode = True
from checks.probes.kits.scene import entry, staged
from checks.probes.kits.replica_tools import all_well, fetch, give_up, leader_of, stop, within

with staged("--labs", 1, "--directory-replicas", 5, "--network-faults") as mesh:
    replicas = mesh.nodes("directory")

    def cut(one, others):
        one, others = json.dumps([one["name"]]), json.dumps([node["name"] for node in others])
        draft = mesh.folder / "faults.draft"
        draft.write_text(f"[[cuts]]\nfrom = {one}\nto = {others}\n[[cuts]]\nfrom = {others}\nto = {one}\n")
        draft.replace(mesh.folder / "faults.toml")
        time.sleep(0.5)

    saved = lambda peptide: within(30, lambda: mesh.deposit(0, entry(peptide)) == 201)
    all_well(replicas)
    stop(mesh, replicas.pop(replicas.index(leader_of(replicas)) - 1))

    leader = leader_of(replicas)
    cut(leader, [node for node in replicas if node is not leader])
    if not saved("AEFVEVTK"):
        give_up("no deposit with one replica down and the leader cut off from all three")
    print("control: with one down and the leader cut off from all three others, a deposit is saved")
    (mesh.folder / "faults.toml").unlink()
    all_well(replicas)
    time.sleep(2)

    leader = leader_of(replicas)
    others = [node for node in replicas if node is not leader]
    cut(leader, others[1:])
    began = time.monotonic()
    is_saved = saved("PEPTIDEWWK")
    print(f"with the leader cut off from only two, a deposit is {'saved after' if is_saved else 'STILL REFUSED after'} {time.monotonic() - began:.0f} s")
    print("/healthz of the three:", [fetch(node, "/healthz") for node in others])
sys.exit(not is_saved)
