"""directory.md: a replica that is started on a snapshot with "records from before the restore which the others lack ... does not join them".
It stays out only until one more replica restarts. The recovery that follows skips that check, and takes the abandoned log for the highest. The
three replicas then hold three different states for good, all call themselves healthy, and acknowledged deposits lose their numbers."""
import itertools, shutil, sys, time
from contextlib import suppress
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.member import Reader, caller, deposit_page
from checks.harness.nodes import all_well, directory_metric, health, is_well, leader_of
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import library
from checks.harness.verdict import unstaged, until, within

with staged("--labs", 1) as mesh:
    replicas, files, receipts = mesh.nodes("directory"), itertools.count(1), {}

    def deposit():
        name = f"run-{(serial := next(files))}.mgf"
        send = lambda: mesh.at_lab(0, f"/v1/deposits?name={name}", library([serial]).encode())
        number = within(8, lambda: (reply := send())[0] in (200, 201) and reply[1]["deposit"])
        if number:
            receipts[number] = listed()[number]
        return number

    def listed():
        return {one["deposit"]: one["digest"] for one in (mesh.at_lab(0, "/v1/deposits")[1] or {}).get("deposits", [])}

    def count_at(replica):
        """The lab's published deposits by a linearizable read, or nothing if the replica refuses."""
        with suppress(OSError):
            is_answered, page = caller(mesh, "lab-0000", replica).call(deposit_page(1 << 30))
            reply = Reader(page)
            return [reply.number() for _ in range(3)][2] if is_answered else None

    def start_on(replica, disk):
        shutil.rmtree(replica["data_dir"])
        copy_folder(mesh.folder / disk, replica["data_dir"])
        start(mesh, replica)

    deposit()
    copy_folder(replicas[0]["data_dir"], mesh.folder / "backup")
    for _ in range(5):  # the backup is a few elections old
        crash(mesh, leader := leader_of(replicas))
        start(mesh, leader)
        all_well(replicas)
    mesh.at_lab(0, f"/v1/deposits/{deposit()}", method="DELETE")
    until("a snapshot", Path(replicas[2]["data_dir"], "snapshot").exists)

    for replica in replicas:
        crash(mesh, replica)
    copy_folder(replicas[2]["data_dir"], mesh.folder / "abandoned")
    for replica in replicas:
        start_on(replica, "backup")
    all_well(replicas)
    print("deposits after the restore:", [deposit() for _ in range(3)])

    crash(mesh, replicas[2])
    start_on(replicas[2], "abandoned")  # the only bad disk
    time.sleep(5)
    if is_well(replicas[2]) or not deposit() or [*map(count_at, replicas)] != [6, 6, None]:
        unstaged(f"the replica is not kept out at first: {health(replicas[2], timeout=2)}")
    print("control: the replica on the abandoned disk stays out, and the others have all 6 deposits")

    crash(mesh, replicas[1])
    start(mesh, replicas[1])  # on its own, good disk
    within(10, lambda: all(map(is_well, replicas)))
    counts = [*map(count_at, replicas)]
    print(f"after one more restart: healthy {[*map(is_well, replicas)]}, entry {[directory_metric(one, 'applied') for one in replicas]}, deposits {counts}")
    is_split = any(count not in (6, None) for count in counts)  # it may also refuse, and wait for the operator
    if is_split:
        print("further deposits:", [deposit() for _ in range(2)])
        crash(mesh, replicas[0])
        time.sleep(12)
        now = listed()
        print("with replica 0 down, these numbers of receipts have another content or none:", [number for number in receipts if now.get(number) != receipts[number]])
        print("and an answer's coverage is", mesh.ask("PEPTIDEWWK")[1])
sys.exit(is_split)
