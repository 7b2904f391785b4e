"""`admin retire` exits with 0 only if the hits have stopped everywhere.

The command's write is committed while the other nodes are down. Before it goes on, the directory is restored from a backup, and all nodes start.
A short hang of the replicas' disks lets the probe stop the command at that point. With `control` the replicas keep their disks."""
import signal
import sys
import time

from checks.harness.faults import with_disk_that_can_hang
from checks.harness.nodes import all_well, paused
from checks.harness.scene import crash, staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import await_complete, await_count, command, hits_of
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1) as mesh:
    replicas, others = mesh.nodes("directory"), [*mesh.nodes("lab"), *mesh.nodes("aggregator"), *mesh.nodes("gateway")]
    on_disk = lambda: sum(file.stat().st_mtime_ns for replica in replicas for file in (mesh.folder / replica["data_dir"]).rglob("*log*"))
    folder, flags = mesh.folder, []
    for replica in replicas:
        mesh.folder = folder / f"shim-{replica['name']}"  # A shim that is in use must not be compiled again.
        mesh.folder.mkdir()
        flags.append(with_disk_that_can_hang(mesh, replica))
        all_well(replicas)
    mesh.folder = folder
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    time.sleep(3)
    stop(mesh, *others)
    with paused(*replicas):
        back_up(mesh, replicas)
    time.sleep(1)

    before = on_disk()
    for flag in flags:
        flag.touch()
    retiring = command(mesh, "admin", "retire", "lab-0000", 1, "--yes")
    need("the write has begun", within(10, lambda: on_disk() != before, pause=0.01))
    retiring.send_signal(signal.SIGSTOP)
    for flag in flags:
        flag.unlink()
    time.sleep(0.4)
    for replica in replicas:
        crash(mesh, replica)
    go_back(mesh, [] if "control" in sys.argv else replicas)
    retiring.send_signal(signal.SIGCONT)
    for node in [*replicas, *others]:
        start(mesh, node)
    said = retiring.communicate(timeout=120)[0]
    time.sleep(11)
    await_complete(mesh)
    hits = hits_of(mesh, peptide_number(1))
    print(f"it exits with {retiring.returncode}, and the deposit has {len(hits)} hits 11 s later:\n{said}")
sys.exit(retiring.returncode == 0 and bool(hits))
