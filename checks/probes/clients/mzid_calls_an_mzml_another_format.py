"""identifying.md: results.mzid is "in mzIdentML 1.2", in which SpectraData/FileFormat is the format of that file, and readers choose their parser by it.
We guess it from the first spectrum's id. So an mzML with ids `scan=N`, as from Bruker's BAF or an mzXML, is called an mzXML, and one with `index=N`
is called an MGF. B10 was the same mistake in mzTab. The control has Thermo's ids. An MGF must still be called an MGF."""
import sys
from xml.etree import ElementTree

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.mzml_kit import mzml

IDS = {1000768: "controllerType=0 controllerNumber=1 scan="} if "control" in sys.argv else {1000772: "scan=", 1000774: "index="}


with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(150 * len(IDS))).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    runs = {f"{number}.mzML": mzml({f"{prefix}{it}": peptide_number(150 * nth + it) for it in range(1, 150)}, number)
            for nth, (number, prefix) in enumerate(IDS.items())}
    runs["plain.mgf"] = mgf(peptide_number(0))
    for name, text in runs.items():
        (mesh.folder / name).write_text(text)
    done = mesh.run("identify", *(mesh.folder / name for name in runs), "-o", out := mesh.folder / "out", "--deadline-ms", 10000)
    need("something is identified", done.returncode == 0 and (out / "results.mzid").exists())
    files = ElementTree.parse(out / "results.mzid").iterfind(".//{*}SpectraData")
    formats = {it.get("location").rsplit("/", 1)[1]: it.find("{*}FileFormat/{*}cvParam").attrib for it in files}
print({name: term["name"] for name, term in formats.items()})
sys.exit({name: term["accession"] for name, term in formats.items()} != {name: "MS:1001062" if name.endswith("mgf") else "MS:1000584" for name in runs})
