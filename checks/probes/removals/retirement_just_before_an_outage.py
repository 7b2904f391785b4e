"""REM-2 ("A withdrawn or retired deposit's hits stop within 10 s"). No link is cut. `admin retire` succeeds, and the directory then stops,
before any gateway or lab has next read it. The window is some tenths of a second, so up to three meshes are tried."""
import time

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def stage(pause):
    with staged("--labs", 1) as mesh:
        for peptide in ("PEPTIDEWWK", "LVNELTEFAK"):
            until("the lab takes a deposit", lambda: mesh.deposit(0, entry(peptide)) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        time.sleep(1.2)
        until("it is retired", lambda: mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == 0, 0)
        time.sleep(pause)
        for replica in mesh.nodes("directory"):
            mesh.kill(replica)
        time.sleep(11)
        answers = [(time.sleep(0.1), mesh.ask("PEPTIDEWWK"))[1] for _ in range(20)]
        if wrong := [coverage for hits, coverage in answers if hits]:
            return f"{len(wrong)} of 20 answers have the hit, from 11 s after the retirement: {wrong[-1]}"


def directory_stops_at_once():
    return stage(0) or stage(0) or stage(0)


def control_directory_stops_later():
    return stage(2)


judge(directory_stops_at_once, control_directory_stops_later)
