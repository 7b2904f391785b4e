"""The directory outlives any one replica that is "cut off" (promises.md: "Deposits may wait a few seconds for a new leader").
If only the leader's port stops taking connections (a firewall rule, a changed address or DNS name), its own heartbeats still go out. So the two
healthy replicas never elect another, nobody can reach the leader, and every deposit is refused for as long as that lasts."""
import sys, time

from checks.harness.nodes import all_well, config_path, health, leader_of, setting
from checks.harness.relays import Relay
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged, within

with staged("--labs", 1) as mesh:
    replicas, doors = mesh.nodes("directory"), []
    for node in replicas:  # each replica's public address now leads through a door
        crash(mesh, node)
        public, config = setting(node, "listen"), config_path(node)
        hidden = public.replace("127.0.0.1", "127.0.0.2")
        config.write_text(config.read_text().replace(f'\nlisten = "{public}"', f'\nlisten = "{hidden}"'))
        doors.append(Relay(hidden, public))
    for node in replicas:
        start(mesh, node)
    all_well(replicas)
    saved = lambda peptide: within(30, lambda: mesh.deposit(0, entry(peptide)) == 201)

    leader = replicas.index(leader_of(replicas))
    doors[leader - 1].shut()
    if not saved("AEFVEVTK"):
        unstaged("no deposit with a follower's port closed")
    print("control: with a follower's port closed, a deposit is saved")
    doors[leader - 1].is_shut = False
    all_well(replicas)
    time.sleep(2)

    leader = replicas.index(leader_of(replicas))
    doors[leader].shut()
    began = time.monotonic()
    is_saved = saved("PEPTIDEWWK")
    print(f"with the leader's port closed, a deposit is {'saved after' if is_saved else 'STILL REFUSED after'} {time.monotonic() - began:.0f} s")
    print("/healthz of the leader and the others:", [health(replicas[leader - step], timeout=2) for step in range(3)])
    print("an answer's coverage:", mesh.ask("AEFVEVTK")[1])
sys.exit(not is_saved)
