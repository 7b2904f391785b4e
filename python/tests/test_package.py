"""The Python package."""

import gzip
import http.server
import re
import threading
import zlib

import matchms
import numpy
import pytest
from conftest import ODD_FILES, ODD_FOLDER, PATIENT, PEPTIDES, USI, spectrum_of
from pyteomics import mgf, mzml

import spectramesh


@pytest.fixture
def client(mesh):
    return spectramesh.Client(mesh.url, mesh.token)


def test_a_path_gives_ranked_hits_and_coverage(client, queries):
    answer = client.search(queries, deadline_ms=PATIENT)
    assert answer.coverage.complete and len(answer.coverage.covered) == 4
    assert [result.hits[0].peptide for result in answer if result.hits] == list(PEPTIDES)
    best = answer[0].hits[0]
    assert (best.lab, best.usi) == ("lab-0000", USI) and best.contact

    frame = answer.to_pandas()
    assert list(frame[frame["rank"] == 1]["peptide"]) == list(PEPTIDES)
    assert frame["id"].nunique() == 3 and frame["rank"].isna().sum() == 1


def test_every_kind_of_spectrum_gets_the_same_hits(client, queries, tmp_path):
    raw = spectrum_of("LVNELTEFAK", "query")
    zipped = tmp_path / "queries.mgf.gz"
    zipped.write_bytes(gzip.compress(queries.read_bytes()))
    metadata = {"precursor_mz": raw["precursor_mz"], "charge": 2}
    of_matchms = matchms.Spectrum(numpy.array(raw["mz"]), numpy.array(raw["intensity"]), metadata)
    expected = client.search(queries, deadline_ms=PATIENT)[0].hits
    for source in [str(zipped), mgf.read(str(queries)), of_matchms, [of_matchms], raw, spectramesh.Spectrum(**raw)]:
        assert client.search(source, deadline_ms=PATIENT)[0].hits == expected


def test_many_batches_come_back_in_order(client):
    spectra = [{**spectrum_of("LVNELTEFAK", n), "id": f"scan={n}"} for n in range(1050)]
    answer = client.search(iter(spectra), k=1, deadline_ms=PATIENT)
    assert [result.id for result in answer] == [spectrum["id"] for spectrum in spectra]


def test_a_paused_lab_is_named_everywhere(mesh, client, queries):
    with mesh.paused("lab-0001", queries), pytest.warns(spectramesh.PartialAnswerWarning, match="lab-0001"):
        answer = client.search(queries, deadline_ms=PATIENT)
    assert not answer.coverage.complete and "lab-0001" in answer.coverage.missing
    assert answer.to_pandas()["labs_missing"].str.contains("lab-0001").all()


@pytest.mark.filterwarnings("error::spectramesh.PartialAnswerWarning")
def test_labs_and_deposits_can_be_chosen_without_a_warning(client, queries):
    earlier = client.search(queries, labs="lab-0000", deadline_ms=PATIENT)
    assert list(earlier.coverage.covered) == ["lab-0000"] and earlier.coverage.missing["lab-0001"] == "excluded"
    assert client.search(queries, as_of=earlier, deadline_ms=PATIENT)[0].hits == earlier[0].hits
    since = client.search(queries, after=earlier, exclude_labs=["lab-0002"], deadline_ms=PATIENT)
    assert {hit.lab for result in since for hit in result.hits} <= {"lab-0001", "lab-0003"} and since[1].hits


def test_as_of_takes_over_the_earlier_options(client, queries):
    earlier = client.search(queries, k=2, precursor_da=3, deadline_ms=PATIENT)
    assert [result.hits for result in client.search(queries, as_of=earlier)] == [result.hits for result in earlier]
    narrow = client.search(queries, as_of=earlier, precursor_ppm=20)
    assert narrow.options["k"] == 2 and "precursor_da" not in narrow.options


def test_a_decline_says_what_would_be_accepted(mesh, client, queries):
    with mesh.guarded("lab-0001"), pytest.warns(spectramesh.PartialAnswerWarning, match="standard searches"):
        answer = client.search(queries, k=11, deadline_ms=PATIENT)
    assert answer.coverage.missing == {"lab-0001": "declined"}
    assert "Contact: " in answer.coverage.declined["lab-0001"]


def test_a_dead_gateway_is_passed_over(mesh, queries):
    dead = "http://127.0.0.1:1"
    assert len(spectramesh.Client([dead, mesh.url], mesh.token).search(queries, deadline_ms=PATIENT)) == 3
    with pytest.raises(spectramesh.Unavailable):
        spectramesh.Client(dead, mesh.token, patience=0).search(queries)


def test_mistakes_are_explained(mesh, client, queries, tmp_path):
    with pytest.raises(spectramesh.Rejected, match="401"):
        spectramesh.Client(mesh.url, "wrong").search(queries)
    with pytest.raises(spectramesh.Rejected, match="give only one"):
        client.search(queries, precursor_da=1, precursor_ppm=5)
    with pytest.raises(ValueError, match="https"):
        spectramesh.Client("http://mesh.example.org", mesh.token)
    cut = tmp_path / "cut.mgf"
    cut.write_text(queries.read_text()[:-10])
    with pytest.raises(spectramesh.SpectrumError, match="cut off"):
        client.search(cut)


@pytest.mark.parametrize("reply", [b"<html>Back soon</html>", b'{"ok": true}', b'{"coverage": {}, "results": []}'])
def test_an_unintelligible_answer_ends_a_search_only_if_every_gateway_gives_one(mesh, queries, reply):
    class Stranger(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(reply)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Stranger) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        try:
            assert len(spectramesh.Client([url, mesh.url], mesh.token).search(queries, deadline_ms=PATIENT)) == 3
            with pytest.raises(spectramesh.MeshError, match="does not answer like a SpectraMesh gateway"):
                spectramesh.Client(url, mesh.token).search(queries, deadline_ms=PATIENT)
        finally:
            server.shutdown()


@pytest.mark.parametrize("name", ODD_FILES)
def test_an_odd_file_is_read_as_on_the_command_line(name):
    def describe(it):
        is_sound = isinstance(it, spectramesh.Spectrum)
        return [it.id, it.precursor_mz, it.charge, it.mz, it.intensity] if is_sound else "problem"

    try:
        found = [describe(entry) for entry in spectramesh.spectra.entries_of(ODD_FOLDER / name)]
    except spectramesh.SpectrumError:
        found = "unreadable"
    assert found == ODD_FILES[name]


def test_the_terms_of_pyteomics_spectra_go_by_their_accessions():
    with mzml.MzML(str(ODD_FOLDER / "renamed-terms.mzML"), use_index=False) as spectra:
        assert list(spectramesh.spectra.entries_of(spectra)) == [spectramesh.Spectrum(500.25, [200.5], [10.0], 2, "a")]


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"])
def test_an_id_in_mzml_keeps_its_letters(tmp_path, encoding):
    path = tmp_path / "run.mzML"
    path.write_text((ODD_FOLDER / "renamed-terms.mzML").read_text().replace('id="a"', 'id="1µg R&D"'), encoding)
    assert [spectrum.id for spectrum in spectramesh.spectra.entries_of(path)] == ["1µg R&D"]


@pytest.mark.parametrize("count", [10, 1000])
def test_every_whole_spectrum_comes_before_the_cut_in_a_packed_mzml(tmp_path, count):
    text = (ODD_FOLDER / "renamed-terms.mzML").read_text()
    first = re.search("<spectrum .*?</spectrum>", text, re.DOTALL)
    packer, path, found = zlib.compressobj(wbits=31), tmp_path / "cut.mzML.gz", []
    before_cut = text[: first.start()] + first[0] * count
    path.write_bytes(packer.compress(before_cut.encode()) + packer.flush(zlib.Z_SYNC_FLUSH))
    with pytest.raises(spectramesh.SpectrumError, match="cannot be read to its end"):
        found.extend(spectramesh.spectra.entries_of(path))
    assert len(found) == count


def test_real_files_get_the_same_hits_as_on_the_command_line(mesh, client, real_queries):
    for path, count in real_queries.items():
        answer = client.search(path, precursor_da=1, deadline_ms=PATIENT, skip_invalid=True)
        assert len(answer) + len(answer.skipped) == count, path
        found = mesh.json("search", path, "--precursor-da", 1, "--deadline-ms", PATIENT, "--skip-invalid")
        expected = [[hit["score"] for hit in result["hits"]] for result in found["results"]]
        assert [[hit.score for hit in result.hits] for result in answer] == expected, path


def test_a_lookup_counts_a_peptide_however_it_is_spelt(client, mesh):
    found = client.lookup("[+42.011]-SAM[+15.995]PLEWHYR", deadline_ms=PATIENT)
    assert (found.peptide, found.labs) == (list(PEPTIDES)[1], {"lab-0001": 1})
    assert found.coverage.complete and found.contacts["lab-0001"]
    with mesh.guarded("lab-0001", "block"), pytest.warns(spectramesh.PartialAnswerWarning):
        assert client.lookup(found.peptide, deadline_ms=PATIENT).labs == {}
    with pytest.warns(UserWarning, match='Did you mean "Oxidation"'):
        client.lookup("[Acetyl]-SAM[Oxidaton]PLEWHYR", deadline_ms=PATIENT)
    with pytest.raises(spectramesh.Rejected, match="brackets"):
        client.lookup("PEP[K")
