"""directory.md: with a minority of damaged disks, a replica that restarts is brought up to date, and "needs nothing from you". One bit of the
leader's snapshot file decays, and another replica, whose disk is good, comes back after a while. The leader never checks the file that it
sends, so it sends the damaged one again and again until its next snapshot, and calls itself healthy. The directory stays one fault from an outage."""
import os, sys, time
from pathlib import Path

from checks.harness.member import caller, new_deposit, record
from checks.harness.nodes import all_well, health, is_well, leader_of, resident_mb
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged, until, within

with staged("--labs", 2) as mesh:
    replicas = mesh.nodes("directory")
    crash(mesh, mesh.nodes("lab")[1])

    def comes_back(peptide, damages):
        all_well(replicas)
        leader = leader_of(replicas)
        away, snapshot = replicas[replicas.index(leader) - 1], Path(leader["data_dir"]) / "snapshot"
        crash(mesh, away)
        before = snapshot.exists() and snapshot.read_bytes()
        # As many entries as 2,000 labs make in five minutes, after which the replicas take a snapshot.
        if caller(mesh, "lab-0001", leader).repeat(record(new_deposit(os.urandom(32))) for _ in range(20_500)) < 20_400:
            unstaged("the directory does not take a lab's calls")
        number = mesh.at_lab(0, "/v1/deposits?name=run.mgf", entry(peptide))[1]["deposit"]
        mesh.at_lab(0, f"/v1/deposits/{number}", method="DELETE")
        until("a snapshot", lambda: snapshot.exists() and snapshot.read_bytes() != before)
        time.sleep(3)
        if damages:
            with open(snapshot, "r+b") as file:
                file.seek(snapshot.stat().st_size // 2)
                byte = file.read(1)[0]
                file.seek(-1, 1)
                file.write(bytes([byte ^ 1]))
        start(mesh, away)

        def has_caught_up():
            if not resident_mb(leader):  # it may choose to exit, and its supervisor then starts it again
                start(mesh, leader)
            return is_well(away)
        is_back = within(40, has_caught_up)
        print(f"damage at the leader: {damages}; the leader's /healthz: {health(leader, timeout=2)}; the other's: {health(away, timeout=2)}")
        return is_back

    if not comes_back("AEFVEVTK", False):
        unstaged("the replica does not come back even without damage")
    is_back = comes_back("PEPTIDEWWK", True)
sys.exit(not is_back)
