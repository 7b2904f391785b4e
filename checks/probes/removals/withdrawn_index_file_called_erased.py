"""withdrawal.md says that every running node erases a withdrawn deposit's part of the index, and "if it cannot erase, /healthz says why". But when an
index file cannot be unlinked, the node logs that it has erased the deposit, stays healthy, and never tries again while it runs: the
peptides and peaks stay on the disk after the fault has ended. The control is the same fault in `log/`."""
import array, fcntl, os, time
from contextlib import contextmanager

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge_after_control, unstaged
from checks.probes.kits.index_scenes import files_with, filler, health, hits, index_of

GET_FLAGS, SET_FLAGS, IMMUTABLE = 0x80086601, 0x40086602, 0x10


@contextmanager
def nothing_can_be_unlinked_in(folder):
    def lock(is_locked):
        if os.geteuid() != 0:
            return folder.chmod(0o555 if is_locked else 0o755)
        handle, flags = os.open(folder, os.O_RDONLY), array.array("l", [0])
        fcntl.ioctl(handle, GET_FLAGS, flags)
        flags[0] = flags[0] | IMMUTABLE if is_locked else flags[0] & ~IMMUTABLE
        fcntl.ioctl(handle, SET_FLAGS, flags)
        os.close(handle)
    try:
        lock(True)
    except OSError as error:
        unstaged(error)
    try:
        yield
    finally:
        lock(False)


def withdraw_while_locked(name):
    with staged("--labs", 1, "--set", "lab.scrub_every_s=1") as mesh:
        data = index_of(mesh).parent
        assert mesh.deposit(0, filler(5000)) == 201
        others = set((data / "log").iterdir())
        assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201 and hits(mesh, "PEPTIDEWWK", 2)[0]
        left = lambda: [path.name for path in files_with(mesh, "PEPTIDEWWK") + list(set((data / "log").iterdir()) - others)]
        with nothing_can_be_unlinked_in(data / name):
            assert mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200
            time.sleep(14)
            during, status = left(), health(mesh)[0]
        end = time.monotonic() + 20
        while left() and time.monotonic() < end:
            time.sleep(0.5)
        if left() or during and status == 200:
            return f"during the fault {during} stayed, with /healthz {status}; 20 s after it, {left()} stays, with /healthz {health(mesh)[0]}"


def control_the_log():
    return withdraw_while_locked("log")


def the_index():
    return withdraw_while_locked("index")


judge_after_control(control_the_log, the_index)
