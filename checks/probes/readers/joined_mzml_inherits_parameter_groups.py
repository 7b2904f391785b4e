"""CLI-1: no spectrum is passed over in silence. Two mzML files are joined, and both have a parameter group of one id. The second file's spectra
get the first one's MS level of 1 from it, and `search` leaves them out without a word. In the control the ids differ."""
import re, sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.watch_story import mzml

SURVEY, FRAGMENTS, CENTROIDS = '<cvParam accession="MS:1000511" value="1"/>', '<cvParam accession="MS:1000511" value="2"/>', '<cvParam accession="MS:1000127"/>'


def with_group(numbers, name, parameter):
    return mzml(map(peptide_number, numbers)).replace("<mzML>", f'<mzML><referenceableParamGroup id="{name}">{parameter}</referenceableParamGroup>')


with staged("--labs", 1) as mesh:
    def searched(name):
        second = with_group(range(3, 5), name, CENTROIDS).replace(FRAGMENTS, f'{FRAGMENTS}<referenceableParamGroupRef ref="{name}"/>')
        (file := mesh.folder / "joined.mzML").write_text(with_group(range(3), "common", SURVEY) + second)
        done = mesh.run("search", file)
        print(done.stderr)
        return done.returncode == 0 and int(re.search(r"Searched (\d+) spectra", done.stderr)[1])

    need("control: all five are searched", searched("other") == 5)
    sys.exit(searched("common") != 5)
