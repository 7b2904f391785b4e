"""Z11. TIME-2: a refusal says what to change.

Two curators replace a deposit at once, until a loser has got a number. Its curator withdraws that number. The command must say that it is withdrawn,
and not that the winner has replaced it and should go too. The winner must stay. With `control` the winner is withdrawn first."""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.curating import command, deposit, searched
from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 1, "--lab-replicas", 3) as mesh, ThreadPoolExecutor(2) as pool:
    def replace(rows, number):
        (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\n" + "".join(f"{it}\t{peptide_number(it)}\n" for it in range(1, rows + 1)))
        flags = "--prefiltered", f"--replace={number}", "--url", mesh.nodes("lab")[rows % 2]["status_url"]
        return command(mesh, "deposit", mesh.folder / "run.mgf", "--identifications", table, *flags)

    need("the run", deposit(mesh, 10))
    winner = 1
    for rows in range(12, 40, 2):
        list(pool.map(replace, (rows, rows + 1), [winner] * 2))
        time.sleep(1)
        if (loser := listed(mesh)[-1]["deposit"]) != (winner := searched(mesh)[-1]):
            break
    need("a loser has a number", loser > winner)
    need("the winner's withdrawal", "control" not in sys.argv or command(mesh, "withdraw", winner, "--yes"))
    done = run("withdraw", loser, "--yes", "--mesh", mesh.folder, "--lab", "lab-0000", stdin=subprocess.DEVNULL)
    print(f"withdraw {loser}: exit", done.returncode, said := done.stdout + done.stderr)
    is_erased = "control" not in sys.argv and searched(mesh) != [winner]
sys.exit(is_erased or "has replaced that deposit" in said or done.returncode != 0 and "that deposit is withdrawn" not in said)
