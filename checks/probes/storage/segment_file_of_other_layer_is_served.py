"""promises.md says that "damage to the index's files never reaches an answer". But a segment's file does not say which layer or deposit it
belongs to, and the files' names are used again after a restart. So a whole file under the wrong name, or a stale one, passes every check: complete
answers lack saved spectra, give hits under the wrong deposit, and bring a withdrawn spectrum back."""
import time

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge_after_control, until
from checks.probes.kits.index_scenes import files_with, filler, health, hits, start, stop


def only_file_with(mesh, text):
    return until(f"one file holds {text}", lambda: len(found := files_with(mesh, text)) == 1 and found[0])


def after_a_withdrawal(put_back):
    """Deposit 2 is withdrawn and erased. After a restart deposit 3 comes, and `put_back` makes the bytes that its segment's file then gets."""
    with staged("--labs", 1, "--set", "lab.scrub_every_s=1") as mesh:
        assert mesh.deposit(0, filler(5000)) == mesh.deposit(0, entry("PEPTIDEWWK")) == 201
        old = only_file_with(mesh, "PEPTIDEWWK")
        old_bytes = old.read_bytes()
        assert mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200
        until("deposit 2 is erased", lambda: not files_with(mesh, "PEPTIDEWWK"))
        stop(mesh), start(mesh)
        until("deposit 3 is saved", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
        new = only_file_with(mesh, "LVNELTEFAK")
        print("  the withdrawn deposit's file was", old.name, "and the new one's is", new.name)
        stop(mesh)
        old.write_bytes(put_back(old_bytes))  # under its own old name, as when a backup is copied in
        start(mesh)
        hits(mesh, "LVNELTEFAK", 3)
        time.sleep(3)  # a few scrubs
        (saved, answer), (withdrawn, _) = hits(mesh, "LVNELTEFAK", 3), hits(mesh, "PEPTIDEWWK", 3)
        if saved != [("LVNELTEFAK", 3)] or withdrawn:
            return f"{answer['status']}, {answer['coverage']}, /healthz {health(mesh)[0]}: the saved spectrum gives {saved}, and the withdrawn one {withdrawn}"


def control_a_file_that_is_cut_short():
    return after_a_withdrawal(lambda old: old[:-1])


def a_stale_file():
    return after_a_withdrawal(lambda old: old)


def two_files_swapped():
    with staged("--labs", 1) as mesh:
        assert mesh.deposit(0, filler(5000) + entry("PEPTIDEWWK")) == mesh.deposit(0, entry("LVNELTEFAK")) == 201
        assert hits(mesh, "LVNELTEFAK", 2)[0] == [("LVNELTEFAK", 2)]
        one, other = only_file_with(mesh, "PEPTIDEWWK"), only_file_with(mesh, "LVNELTEFAK")
        stop(mesh)
        one_bytes, other_bytes = one.read_bytes(), other.read_bytes()
        one.write_bytes(other_bytes), other.write_bytes(one_bytes)
        start(mesh)
        found = hits(mesh, "PEPTIDEWWK", 2)[0] + hits(mesh, "LVNELTEFAK", 2)[0]
        if found != [("PEPTIDEWWK", 1), ("LVNELTEFAK", 2)]:
            return f"each hit names the other's deposit: {found}"


judge_after_control(control_a_file_that_is_cut_short, a_stale_file, two_files_swapped)
