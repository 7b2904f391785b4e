"""studies.md: `not_detected` means "No specific peptide has a confident match".

IMGT's reference files of antibodies, and other alignments, write a gap as a dot. Such a file is the FASTA file of a sample that has its protein.
It must be read without its gaps, as 0.5.0 read it, be refused, or raise a warning. With `control`, the gaps are dashes."""
from checks.harness import launcher
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, table, written

LOOK_UP = ["--look-up-proteins"] * ("--look-up-proteins" in launcher.run("identify", "--help").stdout)
GAP = "-" if CONTROL else "."
joined = lambda numbers: "".join(map(peptide_number, numbers))
gapped = "".join(it[:5] + GAP * count + it[5:] for it, count in zip(map(peptide_number, range(3)), (1, 4, 2)))
with staged("--labs", 1) as mesh:
    out = mesh.folder
    need("the library is saved", mesh.deposit(0, library(range(40)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "serum.mgf", (mgf(peptide_number(it), TITLE=it) for it in range(30)))
    done = mesh.run("identify", run, "--fasta", fasta(out / "imgt.fasta", {"IGHV": gapped + joined([35])}), *LOOK_UP,
                    "--background", fasta(out / "host.fasta", {"HOST": joined(range(3, 30))}), "-o", out / "results")
    print(done.stderr)
    if any(word in done.stderr.replace(str(out), "") for word in ("gap", " dot")):
        conclude()
    need("identify runs", done.returncode == 0)
    (row,) = table(out / "results/samples.tsv")
conclude(row["state"] != "detected" and f"a protein with three confident peptides in the sample is {row['state']}")
