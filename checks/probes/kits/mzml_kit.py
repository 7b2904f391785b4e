"""A run in mzML, with ids of any format."""
import base64
import struct

from checks.harness.spectra import spectrum_of


def mzml(spectra, id_format):
    """`spectra` maps each id to its peptide."""
    def array(term, numbers):
        text = base64.b64encode(struct.pack(f"<{len(numbers)}d", *numbers)).decode()
        terms = "".join(f'<cvParam cvRef="MS" accession="MS:{it}"/>' for it in (1000523, 1000576, term))
        return f'<binaryDataArray encodedLength="{len(text)}">{terms}<binary>{text}</binary></binaryDataArray>'

    def spectrum(place, name, it):
        return f"""<spectrum index="{place}" id="{name}" defaultArrayLength="{len(it["mz"])}"><cvParam cvRef="MS" accession="MS:1000511" value="2"/>
<precursorList count="1"><precursor><selectedIonList count="1"><selectedIon><cvParam cvRef="MS" accession="MS:1000744" value="{it["precursor_mz"]}"/>
<cvParam cvRef="MS" accession="MS:1000041" value="2"/></selectedIon></selectedIonList></precursor></precursorList>
<binaryDataArrayList count="2">{array(1000514, it["mz"])}{array(1000515, it["intensity"])}</binaryDataArrayList></spectrum>\n"""

    body = "".join(spectrum(place, name, spectrum_of(peptide)) for place, (name, peptide) in enumerate(spectra.items()))
    return f"""<?xml version="1.0" encoding="UTF-8"?>\n<mzML xmlns="http://psi.hupo.org/ms/mzml" version="1.1.0"><fileDescription><fileContent/>
<sourceFileList count="1"><sourceFile id="s" name="s" location="file:///"><cvParam cvRef="MS" accession="MS:{id_format}"/></sourceFile></sourceFileList>
</fileDescription><run id="r"><spectrumList count="{len(spectra)}">\n{body}</spectrumList></run></mzML>\n"""


def isolated(run, width):
    """Gives each precursor of `run` an isolation window of that many m/z."""
    offsets = "".join(f'<cvParam cvRef="MS" accession="MS:{it}" value="{width / 2}"/>' for it in (1000828, 1000829))
    return run.replace("<precursor>", f"<precursor><isolationWindow>{offsets}</isolationWindow>")
