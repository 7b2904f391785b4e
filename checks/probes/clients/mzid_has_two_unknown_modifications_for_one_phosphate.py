"""identifying.md: results.mzid has "the identified matches ... in mzIdentML 1.2", where each <Modification> is one modification of the peptide. In
ProForma, `S[Phospho#g1]..T[#g1]` is one phosphate on either residue, and `[INFO:..]` is a remark. F733 put that right in mzTab. In results.mzid the first
is two "unknown modification"s without a mass, and the remark is a third, so a reader gets peptides that were never matched. The control has `S[Phospho]`
and no remark."""
import sys
from xml.etree import ElementTree

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, entry, library, peptide_number, mgf
from checks.harness.users import await_count
from checks.harness.verdict import need

PHOSPHATE = 79.966331
PHOSPHO, PLAIN = ("LVS[Phospho]ELTEFAHWK", "GVSELTEFAHWK") if "control" in sys.argv else ("LVS[Phospho#g1]ELT[#g1]EFAHWK", "GVSELTEFAHWK[INFO:checked]")


def entry_of(peptide, bare, on_serine):
    masses = [RESIDUES[residue] + on_serine * (residue == "S") for residue in bare]
    mz = sorted(ion for cut in range(1, len(bare)) for ion in (sum(masses[:cut]) + PROTON, sum(masses[cut:]) + WATER + PROTON))
    return entry(peptide, (sum(masses) + WATER) / 2 + PROTON, {"mz": mz, "intensity": [50] * len(mz)}).decode()


with staged("--labs", 1) as mesh:
    both = entry_of(PHOSPHO, "LVSELTEFAHWK", PHOSPHATE) + entry_of(PLAIN, "GVSELTEFAHWK", 0)
    need("the library is saved", mesh.deposit(0, (both + library(range(150))).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    queries = "".join(line for line in both.splitlines(True) if not line.startswith("SEQ=")) + "".join(mgf(peptide_number(it)) for it in range(150))
    (run := mesh.folder / "run.mgf").write_text(queries)
    need("identify works", mesh.run("identify", run, "-o", out := mesh.folder / "out", "--deadline-ms", 10000).returncode == 0)
    need("all are identified", (out / "results.mztab").read_text().count("\nPSM\t") == 152)
    peptides = {it.findtext("{*}PeptideSequence"): it.findall("{*}Modification") for it in ElementTree.parse(out / "results.mzid").iterfind(".//{*}Peptide")}


def written(sequence):
    found = peptides.get(sequence)
    print(sequence, [(it.attrib, it[0].get("name"), it[0].get("value")) for it in found or []])
    return found and [(it[0].get("accession"), round(float(it.get("monoisotopicMassDelta", 0)), 3), it.get("location") in (None, "3", "6")) for it in found]


sys.exit([written("LVSELTEFAHWK"), written("GVSELTEFAHWK")] != [[("UNIMOD:21", 79.966, True)], []])
