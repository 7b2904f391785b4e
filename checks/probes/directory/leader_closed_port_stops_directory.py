"""The directory outlives any one replica that is "cut off" (promises.md: "Deposits may wait a few seconds for a new leader").
If only the leader's port stops taking connections (a firewall rule, a changed address or DNS name), its own heartbeats still go out. So the two
healthy replicas never elect another, nobody can reach the leader, and every deposit is refused for as long as that lasts."""
import sys, time
sys.dont_write_bytecode = True
from checks.probes.kits.scene import entry, staged
from checks.probes.kits.replica_tools import Door, all_well, config_of, fetch, give_up, leader_of, setting, start, stop, within

with staged("--labs", 1) as mesh:
    replicas, doors = mesh.nodes("directory"), []
    for node in replicas:  # each replica's public address now leads through a door
        stop(mesh, node)
        public, config = setting(node, "listen"), config_of(node)
        hidden = public.replace("127.0.0.1", "127.0.0.2")
        config.write_text(config.read_text().replace(f'\nlisten = "{public}"', f'\nlisten = "{hidden}"'))
        doors.append(Door(hidden, public))
    for node in replicas:
        start(mesh, node)
    all_well(replicas)
    saved = lambda peptide: within(30, lambda: mesh.deposit(0, entry(peptide)) == 201)

    leader = replicas.index(leader_of(replicas))
    doors[leader - 1].shut()
    if not saved("AEFVEVTK"):
        give_up("no deposit with a follower's port closed")
    print("control: with a follower's port closed, a deposit is saved")
    doors[leader - 1].is_open = True
    all_well(replicas)
    time.sleep(2)

    leader = replicas.index(leader_of(replicas))
    doors[leader].shut()
    began = time.monotonic()
    is_saved = saved("PEPTIDEWWK")
    print(f"with the leader's port closed, a deposit is {'saved after' if is_saved else 'STILL REFUSED after'} {time.monotonic() - began:.0f} s")
    print("/healthz of the leader and the others:", [fetch(replicas[leader - step], "/healthz") for step in range(3)])
    print("an answer's coverage:", mesh.ask("AEFVEVTK")[1])
sys.exit(not is_saved)
