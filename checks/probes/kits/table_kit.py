"""Deposits a small run with a table of identifications, and tells what became of its spectra."""
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count, listed


def run_of(peptides):
    return "".join(mgf(it, SCANS=scan) for scan, it in enumerate(peptides, 1))


def is_saved(mesh, run, rows, *flags):
    """The first of `rows` is the header."""
    file, table = mesh.folder / "run.mgf", mesh.folder / "psms.tsv"
    file.write_text(run)
    table.write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))
    done = mesh.run("deposit", file, "--identifications", table, *flags, "--lab", "lab-0000")
    print("saved" if done.returncode == 0 else done.stderr[:200])
    return done.returncode == 0


def saved_as(mesh, peptide):
    """The peptide under which the spectrum of `peptide` was saved, if it was."""
    await_count(mesh, "lab-0000", len(listed(mesh)))
    hits = mesh.search([spectrum_of(peptide)], deadline_ms=5000)[1]["results"][0]["hits"]
    return next((hit["peptide"] for hit in hits if hit["score"] > 0.95), None)
