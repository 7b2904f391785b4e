"""G20. SAVE-2: "After a 400 or 409 nothing is kept." SAVE-10: `--replace` "also corrects a forgotten flag or a wrong table".

Two curators replace deposit 1 at once, at two nodes of three. One gets 409, "nothing was deposited", and then sends the same files to replace the
winner. Nobody has withdrawn them, so that must work. With `control` the two commands run one after the other."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.curating import command, deposit, searched
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 1, "--lab-replicas", 3) as mesh, ThreadPoolExecutor(1 if "control" in sys.argv else 2) as pool:
    def replace(rows, number):
        (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\n" + "".join(f"{it}\t{peptide_number(it)}\n" for it in range(1, rows + 1)))
        url = mesh.nodes("lab")[rows % 2]["status_url"]
        return command(mesh, "deposit", mesh.folder / "run.mgf", "--identifications", table, "--prefiltered", f"--replace={number}", "--url", url)

    need("the run", deposit(mesh, 10))
    for tables in ((it, it + 1) for it in range(20, 36, 2)):
        time.sleep(1)
        for rows, has_won in zip(tables, list(pool.map(replace, tables, searched(mesh)[-1:] * 2))):
            need("the run is searched once", len(searched(mesh)) == 1)
            if not has_won and not replace(rows, searched(mesh)[-1]):
                print("number, spectra, withdrawn:", [(it["deposit"], it["spectra"], it["withdrawn"]) for it in listed(mesh)])
                sys.exit(1)
