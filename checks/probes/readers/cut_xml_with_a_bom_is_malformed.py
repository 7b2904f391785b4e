"""formats.md: of a file that is cut off, --skip-invalid uses "the whole entries before the cut". An mzML that begins with a byte order mark, and is cut inside an end tag, is refused as malformed."""
import base64, struct, sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need

term = lambda number, value="": f'<cvParam accession="MS:{number}" value="{value}"/>'
array = lambda kind, values: f'<binaryDataArray>{term(1000523)}{term(1000576)}{term(kind)}<binary>{base64.b64encode(struct.pack(f"<{len(values)}d", *values)).decode()}</binary></binaryDataArray>'


def spectrum(number):
    it = spectrum_of(peptide_number(number))
    return (f'<spectrum index="{number}" id="scan={number + 1}" defaultArrayLength="{len(it["mz"])}">{term(1000511, 2)}<precursorList><precursor><selectedIonList><selectedIon>'
            f'{term(1000744, it["precursor_mz"])}{term(1000041, 2)}</selectedIon></selectedIonList></precursor></precursorList>'
            f'<binaryDataArrayList>{array(1000514, it["mz"])}{array(1000515, it["intensity"])}</binaryDataArrayList></spectrum>\n')


with staged("--labs", 1) as mesh:
    def is_searched(mark):
        text = mark + '<?xml version="1.0" encoding="utf-8"?>\n<mzML><run><spectrumList>\n' + "".join(map(spectrum, range(3)))
        (run := mesh.folder / "cut.mzML").write_text(text[:text.rindex("</binaryDataArrayList>") + 8], encoding="utf-8")
        done = mesh.run("search", run, "--skip-invalid")
        print(repr(mark), done.returncode, done.stderr)
        return done.returncode == 0

    need("control: without the mark, the whole spectra are searched", is_searched(""))
    sys.exit(not is_searched("\ufeff"))
