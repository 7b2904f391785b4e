"""formats.md: "Decoys are left out of a deposit, and reported", and the tables of MS-GF+ "should need no editing".
MS-GF+ writes a protein as `XXX_name(pre=K,post=A)`. The list is split at that comma, `post=A)` counts as a target protein, and the
decoy is saved as a real peptide. So is a library's decoy whose protein has a comma or a slash in its description."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need

HEAD = "#SpecFile SpecID ScanNum FragMethod Precursor IsotopeError PrecursorError(ppm) Charge Peptide Protein DeNovoScore MSGFScore SpecEValue EValue QValue PepQValue"

with staged("--labs", 1) as mesh:
    def is_decoy_saved(number, protein, as_library=False):
        peptides, proteins = [peptide_number(10 * number + it) for it in range(2)], [protein, "XXX_" + protein]
        run, table = mesh.folder / "run.mgf", mesh.folder / "run.tsv"
        run.write_text("".join(mgf(it, SEQ=it, PROTEIN=name) if as_library else mgf(it, SCANS=scan) for scan, it, name in zip((1, 2), peptides, proteins)))
        rows = [["run.mgf", f"index={at}", at + 1, "HCD", spectrum_of(it)["precursor_mz"], 0, 0.1, 2, it, name, 90, 80, 1e-12, 1e-5, 0.004, 0.004]
                for at, (it, name) in enumerate(zip(peptides, proteins))]
        table.write_text("".join("\t".join(map(str, row)) + "\n" for row in [HEAD.split(), *rows]))
        done = mesh.run("deposit", run, *([] if as_library else ["--identifications", table]), "--lab", "lab-0000")
        need(f"it is deposited: {done.stderr}", done.returncode == 0)
        await_count(mesh, "lab-0000", number)
        need("the target is found", hits_of(mesh, peptides[0]))
        print(f"{proteins[1]}: the decoy has {(hits := len(hits_of(mesh, peptides[1])))} hits;", done.stdout.split("saved")[-1].split())
        return hits

    need("control: a bare name", not is_decoy_saved(1, "sp|P02769|ALBU_BOVIN") and not is_decoy_saved(2, "sp|P10809|CH60_HUMAN heat shock protein", True))
    wrong = is_decoy_saved(3, "sp|P02769|ALBU_BOVIN(pre=K,post=A)") + is_decoy_saved(4, "sp|P10809|CH60_HUMAN heat shock protein, mitochondrial", True)
sys.exit(bool(wrong))
