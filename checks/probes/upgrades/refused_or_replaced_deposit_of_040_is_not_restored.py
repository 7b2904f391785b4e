"""UPGRADE-4: a lost deposit that the command of 0.4.0 converted is restored from its files.

Deposit 1 is a library with a flag, and today's readers refuse one of its entries. Deposit 3 is a run that has replaced deposit 2, and today's readers
leave one of its matches out. After the upgrade and a lost disk, the same commands must bring both back."""
import json
import os
import shutil
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names the binary of 0.4.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
WITHOUT_IONS = mgf(peptide_number(3), SCANS=3).split("\n")
WITHOUT_IONS = "\n".join([*(line for line in WITHOUT_IONS[:-2] if not line[0].isdigit()), "1999.5 5", "END IONS\n"])
ROWS = [(1, "Confident"), (2, "Not Validated"), (3, "Confident")]

with staged("--labs", 1, binary=OLD) as mesh:
    def deposit(*words, **which):
        done = run("deposit", *words, "--json", "--lab", "lab-0000", "--mesh", mesh.folder, **which)
        print(done.stderr, end="")
        receipt = json.loads(done.stdout.splitlines()[-1])
        return receipt.get("deposit"), receipt.get("spectra")

    (spectra := mesh.folder / "library.mgf").write_text(library([9]) + "BEGIN IONS\nPEPMASS=600\nCHARGE=2+\nSEQ=X[INFO:17]\n200.1 5\nEND IONS\n")
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in (1, 2)) + WITHOUT_IONS)
    (table := mesh.folder / "run.tsv").write_text("scan\tpeptide\tValidation\n" + "".join(f"{scan}\t{peptide_number(scan)}\t{it}\n" for scan, it in ROWS))
    of_library, of_run = [spectra, "--fixed-modification", "Carbamidomethyl@U"], [file, "--identifications", table, "--prefiltered"]
    first = [deposit(*words, binary=OLD) for words in (of_library, of_run, [*of_run, "--skip-ion-check", "--replace"])]
    need(f"0.4.0 saves them: {first}", first == [(1, 2), (2, 2), (3, 3)])
    [lab] = mesh.nodes("lab")
    upgrade_stopped(mesh, lambda: shutil.rmtree(lab["data_dir"]))
    until("the lab misses them", lambda: sum("restore" in row for row in listed(mesh)) == 2)
    print(again := [deposit(*of_library), deposit(*of_run, "--skip-ion-check")])
    sys.exit(again != [(1, 2), (3, 3)] or any("restore" in row for row in listed(mesh)))
