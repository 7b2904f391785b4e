"""FOLLOW-1, FOLLOW-2, FOLLOW-3. Two deposits hold one peptide. During the round of `follow --once`, the lab withdraws the first.
The second holds it all the time, so the match must be printed, or the exit code must not be 0. `control`: it is withdrawn before the round."""

import threading
import time

from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.follow_kit import followed
from checks.probes.kits.science_kit import CONTROL, conclude

is_held, goes_on = threading.Event(), threading.Event()


def lets_pass(number, _):
    if number == 2:
        is_held.set()
        goes_on.wait(20)
    return True


def withdraw():
    need("the deposit is withdrawn", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] in (200, 204))
    time.sleep(1)


with followed(150, lets_pass) as (mesh, _, follow):
    need("a second deposit", mesh.deposit(0, mgf("LVNELTEFAK", SEQ="LVNELTEFAK", TITLE="again").encode()) == 201)
    await_count(mesh, "lab-0000", 2)
    if CONTROL:
        withdraw()
    running = follow()
    need("the second batch is sent", is_held.wait(20))
    if not CONTROL:
        withdraw()
    goes_on.set()
    printed = running.communicate()[0]
    print("exit", running.returncode, "lines", len(printed.splitlines()), "lines of the next run", len(follow().communicate()[0].splitlines()))
conclude(running.returncode == 0 and "LVNELTEFAK" not in printed and "exit 0 and no match, though the mesh held the peptide all the time")
