"""studies.md: a merge "writes what one run of all their files would have written". "To look the proteins up only once", give `--look-up-proteins` to one run.

The labs hold the virus both plain and with TMT. A plain sample's run looks it up, and is merged with a TMT sample's. The table must be the joint run's.
With `control`, both runs look it up."""
from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, block, conclude, fasta, identify, table, written


def with_tmt(peptide: str, head: str = "") -> str:
    masses = [RESIDUES[each] + 229.162932 * (place in (0, len(peptide) - 1)) for place, each in enumerate(peptide)]
    peaks = [(ion + PROTON, 100) for cut in range(1, len(masses)) for ion in (sum(masses[:cut]), sum(masses[cut:]) + WATER)]
    return block(peptide, (sum(masses) + WATER) / 2 + PROTON, 2, peaks).replace("CHARGE", f"{head}CHARGE")


with staged("--labs", 1) as mesh:
    out, own, hosts = mesh.folder, [*map(peptide_number, range(3))], [*map(peptide_number, range(10, 60))]
    held = "".join(mgf(it, SEQ=it) + with_tmt(it, f"SEQ=[TMT6plex]-{it}[TMT6plex]\n") for it in own + hosts)
    need("the library is saved", mesh.deposit(0, held.encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    proteins = "--fasta", fasta(out / "virus.fasta", {"virus": "".join(own)}), "--background", fasta(out / "host.fasta", {"host": "".join(hosts)})
    plain, labelled = written(out / "plain.mgf", (mgf(it, TITLE=it) for it in hosts)), written(out / "tmt.mgf", map(with_tmt, hosts))
    identify(mesh, out / "joint", plain, labelled, *proteins, "--look-up-proteins")
    identify(mesh, out / "a", plain, *proteins, "--look-up-proteins")
    identify(mesh, out / "b", labelled, *(*proteins, "--look-up-proteins") * CONTROL)
    need("the merge ends", run("identify", "--merge", out / "a", out / "b", *proteins, "-o", out / "merged").returncode == 0)
    joint, merged = ([(it["state"], it["reason"]) for it in table(out / name / "samples.tsv")] for name in ("joint", "merged"))
conclude(joint != merged and f"the joint run has {joint}, and the merge {merged}")
