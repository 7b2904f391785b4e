"""context.md: "A deposit that `--replace` makes keeps the old context, unless you give another." "A node with an old or empty disk gets its contexts back."

A lone node far from the directory starts on an empty disk, and then on an old one, while a curator's `deposit --replace=N` is trying to reach it.
Each replacement must have the context that was last confirmed. With the argument `control` the curator waits 5 s after the start."""
import json
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need, until

CORRECTED = {"organism": "human", "tissue": "serum"}


def write_run(folder, nth):
    """One match has the wrong order of residues, so the check of ions leaves it out."""
    peptides = [peptide_number(number) for number in range(100 * nth, 100 * nth + 50)]
    (folder / f"run{nth}.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(peptides, 1)))
    rows = (f"{scan}\t{it[-2::-1] + 'K' if scan == 50 else it}\n" for scan, it in enumerate(peptides, 1))
    (folder / f"run{nth}.tsv").write_text("scan\tpeptide\n" + "".join(rows))
    return ["deposit", folder / f"run{nth}.mgf", "--identifications", folder / f"run{nth}.tsv", "--prefiltered", "--lab", "lab-0000", "--json"]


def keeps_context(mesh, nth, disk):
    deposit, node = write_run(mesh.folder, nth), mesh.nodes("lab")[0]
    done = mesh.run(*deposit, "--skip-ion-check", "--organism", "human", "--tissue", "plasma", "--disease", "Ebola")
    need(f"the run is deposited: {done.stderr}", done.returncode == 0)
    number, backup = json.loads(done.stdout.splitlines()[-1])["deposit"], mesh.folder / f"backup{nth}"
    copy_folder(node["data_dir"], backup) if disk == "old" else backup.mkdir()
    need("the correction", mesh.run("lab", "context", number, "--tissue", "serum", "--disease", "", "--lab", "lab-0000").returncode == 0)
    stop(mesh, node)
    shutil.rmtree(node["data_dir"])
    shutil.move(backup, node["data_dir"])
    start(mesh, node)
    if "control" in sys.argv:
        until("the node lists its deposits", lambda: listed(mesh))
        time.sleep(5)
    done = mesh.run(*deposit, f"--replace={number}")
    need(f"the run is replaced: {done.stderr}", done.returncode == 0)
    time.sleep(5)
    [row] = [row for row in until("a list", lambda: listed(mesh)) if row["name"] == f"run{nth}.mgf" and not row["retired"]]
    need("it has a new number", row["deposit"] > number)
    print(f"{disk} disk: deposit {number} had {CORRECTED}, and its replacement has {row.get('context')}")
    return row.get("context") == CORRECTED


with staged("--labs", 1, "--wan", "global") as mesh:
    sys.exit(not all([keeps_context(mesh, 0, "empty"), keeps_context(mesh, 1, "old")]))
