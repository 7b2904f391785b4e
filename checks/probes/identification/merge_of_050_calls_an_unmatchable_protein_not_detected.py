"""studies.md: `not_detected` means that a lab holds a peptide "in a form that the file could have", and a merge "writes what one run of all their files
would have written".

The labs hold a protein only with TMT, and a label-free sample has it. Its own run says `not_searchable`. It is then merged with the results that the last
release wrote for another sample. The row must stay. With `control`, today's release wrote those too. It needs SPECTRAMESH_LAST."""
import os

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, block, conclude, fasta, identify, table, written


def with_tmt(peptide: str) -> str:
    masses = [RESIDUES[each] + 229.162932 * (place in (0, len(peptide) - 1)) for place, each in enumerate(peptide)]
    peaks = [(ion + PROTON, 100) for cut in range(1, len(masses)) for ion in (sum(masses[:cut]), sum(masses[cut:]) + WATER)]
    return block(peptide, (sum(masses) + WATER) / 2 + PROTON, 2, peaks).replace("CHARGE", f"SEQ=[TMT6plex]-{peptide}[TMT6plex]\nCHARGE")


need("SPECTRAMESH_LAST names the last release", last := os.environ.get("SPECTRAMESH_LAST"))
with staged("--labs", 1) as mesh:
    out, hosts, own = mesh.folder, [*map(peptide_number, range(1000, 1100))], [*map(peptide_number, (31, 32, 33))]
    need("the library is saved", mesh.deposit(0, (library(range(1000, 1100)) + "".join(map(with_tmt, own))).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    proteins = "--fasta", fasta(out / "virus.fasta", {"virus": "".join(own)}), "--background", fasta(out / "host.fasta", {"host": "".join(hosts)})
    healthy = written(out / "healthy.mgf", (mgf(it, TITLE=it) for it in hosts[:50]))
    swab = written(out / "swab.mgf", (mgf(it, TITLE=it) for it in hosts[50:] + own))
    earlier = run("identify", healthy, *proteins, *["--look-up-proteins"] * CONTROL, "-o", out / "old", "--mesh", out, binary=BINARY if CONTROL else last)
    need(f"the earlier run ends: {earlier.stderr}", earlier.returncode == 0)
    identify(mesh, out / "new", swab, *proteins, "--look-up-proteins")
    need("its own run proves nothing", table(out / "new/samples.tsv")[0]["reason"] == "other_forms")
    print((merge := run("identify", "--merge", out / "old", out / "new", "-o", out / "study")).stderr)
    states = [it["state"] for it in table(out / "study/samples.tsv") if it["file"] == str(swab)] if merge.returncode == 0 else []
conclude("not_detected" in states and "the merge calls a positive sample `not_detected`, though no held spectrum could have matched it")
