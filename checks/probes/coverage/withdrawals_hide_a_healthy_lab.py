"""withdrawal.md says that a lab "stays covered" while its withdrawals take effect, and promises.md that a gateway which is cut off from the
directory "learns of new deposits and withdrawals" from the labs. But it learns only one withdrawal for each round trip, and none from a lab that
also has a new deposit. So a healthy lab is `unproven` for most of a minute after 60 withdrawals, and after a single one for as long as deposits outpace searches.
The control makes as many deposits and no withdrawal."""
import threading, time

from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until

LAB = "lab-0000"


def play(withdrawals, deposits_per_s, ask_every):
    with staged("--labs", 2, "--network-faults") as mesh:
        files = (b"# %d\n" % number + entry("PEPTIDEWWK") for number in range(10 ** 6))
        for _ in range(61):
            assert mesh.deposit(0, next(files)) == 201
        until("the deposits are searched", lambda: mesh.ask("PEPTIDEWWK")[1]["covered"].get(LAB) == 61)
        cut_off(mesh, mesh.nodes("gateway"), mesh.nodes("directory"))
        time.sleep(1)
        end = time.monotonic() + 23

        def curate():
            for number in range(1, withdrawals + 1):
                assert mesh.at_lab(0, f"/v1/deposits/{number}", method="DELETE")[0] == 200
            while deposits_per_s and time.monotonic() < end:
                assert mesh.deposit(0, next(files)) == 201
                time.sleep(1 / deposits_per_s)

        (curator := threading.Thread(target=curate)).start()
        time.sleep(11)
        seen = []
        while time.monotonic() < end:
            coverage = mesh.ask("PEPTIDEWWK")[1]
            until("the gateway answers without the directory", lambda: coverage.get("stale_members"), 0)
            seen.append(coverage["missing"].get(LAB, "covered"))
            time.sleep(ask_every)
        curator.join()
        print("  from 11 s after the withdrawals:", seen)
        return (short := len(seen) - seen.count("covered")) and f"the lab, which had no fault, is missing from {short} of {len(seen)} answers"


def control():
    return play(0, 4, 2)


def sixty_withdrawals():
    return play(60, 0, 2)


def one_withdrawal_among_deposits():
    return play(1, 4, 2)


judge(control, sixty_withdrawals, one_withdrawal_among_deposits)
