"""api.md: "A flag that cannot be obeyed is an error." outbreak.md: "Give a background", since a peptide of a virus can also be a part of a human protein.
`lookup PEPTIDE --background FILE` exits with 0, and neither marks the peptide nor says that the flag was not used. The file need not even exist. `follow
SPECTRA --background FILE` does the same. With `control`, the peptide is given with --fasta."""
import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need

PEPTIDE, is_ignored = "LVNELTEFAK", False
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the deposit is saved", mesh.deposit(0, mgf(PEPTIDE, SEQ=PEPTIDE).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (virus := Path(scratch, "virus.fasta")).write_text(f">VIRAL\n{PEPTIDE}\n")
    (human := Path(scratch, "human.fasta")).write_text(f">HUMAN\nMK{PEPTIDE}AAK\n")
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(PEPTIDE, TITLE="patient 1"))
    for name, subject, *flags in ["lookup", PEPTIDE], ["follow", query, "--once"]:
        done = mesh.run(name, *(["--fasta", virus] if "control" in sys.argv else [subject]), "--background", human, "--json", *flags)
        print(name, "exits with", done.returncode, done.stdout.strip())
        is_ignored |= done.returncode == 0 and "HUMAN" not in done.stdout
sys.exit(is_ignored)
