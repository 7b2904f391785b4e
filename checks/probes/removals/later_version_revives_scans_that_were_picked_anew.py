"""TH3. copies.md: a replacement is asked about an earlier reading if "you withdrew one of them, and the file has scans of it that N lacks".

A library has a patient's scans, so its curator withdraws it. A clean version goes in with `--replace=1`, as the lab advises. The next version has the patient's
scans again, with their numbers and times, from another peak picker. The lab knows those, so it must ask in spite of `--replace=2`.
With `control`, they have their old peaks."""
import random
import sys
import time

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need

LIBRARY, PATIENT = range(1, 51), range(100, 150)


def entry(scan, spread):
    spectrum, chance = spectrum_of(peptide := peptide_number(scan)), random.Random(scan)
    peaks = "".join(f"{mz * (1 + spread * chance.uniform(-5e-6, 5e-6))} {height * (1 + spread * chance.uniform(-0.2, 0.2))}\n"
                    for mz, height in zip(spectrum["mz"], spectrum["intensity"]))
    return f"BEGIN IONS\nSEQ={peptide}\nSCANS={scan}\nRTINSECONDS={scan * 1.7:.2f}\nPEPMASS={spectrum['precursor_mz']}\nCHARGE=2+\n{peaks}END IONS\n"


with staged("--labs", 1) as mesh:
    def deposit(scans, *flags, spread=0):
        (file := mesh.folder / "library.mgf").write_text("".join(entry(scan, spread * (scan in PATIENT)) for scan in scans))
        return command(mesh, "deposit", file, *flags)

    need("the first version", deposit([*LIBRARY, *PATIENT]))
    need("its withdrawal", command(mesh, "withdraw", 1, "--yes"))
    need("the clean version", deposit(LIBRARY, "--replace=1"))
    time.sleep(11)
    need("the patient's scans are gone", not hits_of(mesh, peptide_number(PATIENT[0])))
    spread = int("control" not in sys.argv)
    need("the lab knows them", not deposit(PATIENT, spread=spread))
    deposit([*LIBRARY, *PATIENT, 99], "--replace=2", spread=spread)
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print(back := sum(bool(hits_of(mesh, peptide_number(it))) for it in PATIENT), "of the 50 withdrawn spectra are found again")
sys.exit(bool(back))
