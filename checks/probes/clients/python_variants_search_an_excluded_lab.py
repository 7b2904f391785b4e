"""python/README.md: `exclude_labs` takes any `Iterable[str]`, and those labs are not searched. `variants` hands its options to two searches. An iterator,
such as `map(str.strip, open("labs.txt"))`, is used up by the first. The second then sends the spectra to the excluded lab, returns its hits, and is
`complete`. With `control`, the names are a list."""
import sys

import spectramesh
from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

KNOWN, CHANGED = "LVNELTEFAGHDYWSK", "LVNELTEFVGHDYWSK"
with staged("--labs", 2) as mesh:
    need("a deposit is saved", mesh.deposit(0, mgf(KNOWN, SEQ=KNOWN).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (fasta := mesh.folder / "known.fasta").write_text(f">P1\nMK{KNOWN}\n")
    names = map(str.strip, ["lab-0000\n"])
    found = spectramesh.Client.from_mesh(mesh.folder).variants([spectrum_of(CHANGED)], fasta, exclude_labs=list(names) if "control" in sys.argv else names)
    print(found.identifications.coverage, found.coverage, [it.hit.lab for it in found], sep="\n")
sys.exit("lab-0000" in found.coverage.covered)
