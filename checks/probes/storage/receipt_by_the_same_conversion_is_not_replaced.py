"""deposits.md: `--replace` "saves the new reading under a new number, and then withdraws the old deposit". "A deposit that was withdrawn or retired is
replaced only if you give its number".

A run is deposited with a table, and again with the same table as a spreadsheet has saved it. Both get a receipt for one deposit. The curator keeps the
second table. A `--replace` with it must leave one deposit, and after a withdrawal it must be refused. With the argument `control` the curator keeps the
first table."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need, until


def deposited_twice(mesh, nth):
    """Returns the command that the curator keeps, and the receipt. The check of ions leaves one match out."""
    peptides, run = [peptide_number(number) for number in range(100 * nth, 100 * nth + 50)], mesh.folder / f"run{nth}.mgf"
    run.write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(peptides, 1)))
    rows, commands, receipts = ["scan\tpeptide", *(f"{scan}\t{it[-2::-1] + 'K' if scan == 50 else it}" for scan, it in enumerate(peptides, 1))], [], []
    for ending, line_break in (".tsv", "\n"), (".txt", "\r\n"):
        run.with_suffix(ending).write_bytes("".join(row + line_break for row in rows).encode())
        commands.append(["deposit", run, "--identifications", run.with_suffix(ending), "--prefiltered", "--lab", "lab-0000", "--json"])
        receipts.append(json.loads(mesh.run(*commands[-1], "--skip-ion-check").stdout.splitlines()[-1]))
    need("both get one number", receipts[0]["deposit"] == receipts[1]["deposit"])
    return commands["control" not in sys.argv], receipts[1]


def live(mesh, nth):
    return [row["deposit"] for row in until("a list", lambda: listed(mesh)) if row["name"] == f"run{nth}.mgf" and not row["retired"]]


with staged("--labs", 1) as mesh:
    deposit, receipt = deposited_twice(mesh, 0)
    status = mesh.run(*deposit, "--replace").returncode
    print(f"the receipt is for deposit {receipt['deposit']}. --replace exits with {status}, and leaves", replaced := live(mesh, 0))
    deposit, receipt = deposited_twice(mesh, 1)
    need("the withdrawal", mesh.run("withdraw", receipt["digest"], "--yes", "--lab", "lab-0000").returncode == 0)
    print(
        f"deposit {receipt['deposit']} is withdrawn. Its files, without --skip-ion-check, exit with {mesh.run(*deposit).returncode}, and leave",
        revived := live(mesh, 1),
    )
sys.exit(replaced != ([1] if status else [2]) or bool(revived))
