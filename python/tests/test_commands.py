"""The commands, with their output read by the tools that researchers use."""

import json
import subprocess

import pandas
from conftest import PATIENT, PEPTIDES, USI, eventually, mgf_entry, spectrum_of
from openapi_spec_validator import validate
from pyteomics import mass, mztab


def test_every_format_holds_the_same_hits(mesh, queries, tmp_path):
    for ending in ["json", "tsv", "mztab", "txt"]:
        flags = ["--precursor-da", 1, "--batch-size", 2, "--deadline-ms", PATIENT]
        mesh.run("search", queries, "-o", tmp_path / f"out.{ending}", *flags)
    found = json.loads((tmp_path / "out.json").read_text())
    hits = [hit for result in found["results"] for hit in result["hits"]]
    expected = [(hit["peptide"], hit["score"], hit["lab"], hit["index"]) for hit in hits]
    contact = found["contacts"]["lab-0000"]
    assert len(expected) > 2 and hits[0]["usi"] == USI

    table = pandas.read_csv(tmp_path / "out.tsv", sep="\t")
    assert list(table["id"].unique()) == [result["id"] for result in found["results"]]
    assert list(table["coverage"].dropna().map(json.loads)) == [batch["coverage"] for batch in found["batches"]]
    rows = table.dropna(subset="rank")
    assert list(zip(rows["peptide"], rows["score"], rows["lab"], rows["index"])) == expected
    assert (rows["usi"][0], rows["contact"][0]) == (USI, contact)

    document = mztab.MzTab(str(tmp_path / "out.mztab"))
    rows = document.spectrum_match_table
    columns = ["opt_global_proforma", "search_engine_score[1]", "opt_global_lab", "opt_global_index"]
    assert document.version == "1.0.0" and list(zip(*(rows[column] for column in columns))) == expected
    modified = rows[rows["sequence"] == "SAMPLEWHYR"].iloc[0]
    assert (modified["modifications"], modified["spectra_ref"]) == ("0-UNIMOD:1,3-UNIMOD:35", "ms_run[1]:index=1")
    assert (rows["opt_global_usi"].iloc[0], rows["opt_global_contact"].iloc[0]) == (USI, contact)

    assert all(word in (tmp_path / "out.txt").read_text() for word in [*PEPTIDES, USI, contact, "Complete"])


def test_no_format_hides_a_missing_lab(mesh, queries, tmp_path):
    with mesh.paused("lab-0001", queries):
        for ending in ["json", "tsv", "mztab", "txt"]:
            output = tmp_path / f"out.{ending}"
            done = mesh.run("search", queries, "-o", output, "--require-complete", "--time-limit", 1, status=3)
            assert "lab-0001 is missing" in done.stderr
            assert "partial" in output.read_text().lower() and "lab-0001" in output.read_text()
    assert "lab-0001" in str(mztab.MzTab(str(tmp_path / "out.mztab")).metadata["custom[3]"])


def test_require_complete_waits_for_a_lab_to_come_back(mesh, queries):
    with mesh.paused("lab-0001", queries):
        search = subprocess.Popen(mesh.command("search", queries, "--require-complete", "--json"), stdout=subprocess.PIPE)
        mesh.run("search", queries, "--require-complete", "--time-limit", 2, status=3)
        assert search.poll() is None
    found = json.loads(search.communicate()[0])
    assert (search.returncode, found["status"], found["results"][1]["hits"][0]["lab"]) == (0, "complete", "lab-0001")


def test_a_search_fails_over_from_a_paused_gateway(mesh, queries):
    first = next(node["name"] for node in mesh.manifest["nodes"] if node["role"] == "gateway")
    with mesh.paused(first, queries):
        assert mesh.json("search", queries, "--require-complete")["spectra"] == 3


def test_a_faulty_spectrum_stops_a_search_unless_it_may_be_skipped(mesh, queries, tmp_path):
    faulty, output = tmp_path / "faulty.mgf", tmp_path / "out.tsv"
    faulty.write_text(queries.read_text() + "BEGIN IONS\nTITLE=no precursor\n200 1\nEND IONS\n")
    assert "no precursor" in mesh.run("search", faulty, "-o", output, status=1).stderr
    assert list(tmp_path.iterdir()) == [faulty]
    summary = mesh.json("search", faulty, "-o", output, "--skip-invalid")
    assert (summary["spectra"], summary["skipped"]) == (3, 1)


def write_run(folder, name):
    """Three spectra as a search engine leaves them, of which one passes a cut of 1%."""
    precursor_mz = mass.fast_mass("ELVISK", charge=2)
    spectra = [{**spectrum_of("LVNELTEFAK", f"{name} {scan}"), "precursor_mz": precursor_mz} for scan in range(3)]
    (folder / f"{name}.tsv").write_text("scan\tpeptide\tcharge\tq-value\n1\tELVISK\t2\t0.001\n2\tLIVESK\t2\t0.03\n")
    (folder / f"{name}.mgf").write_text("".join(mgf_entry(each, SCANS=n) for n, each in enumerate(spectra, 1)))


def test_a_run_is_deposited_with_its_confident_identifications_and_only_once(mesh, tmp_path):
    write_run(tmp_path, "run")
    deposit = ["deposit", tmp_path / "run.mgf", "--identifications", tmp_path / "run.tsv", "--skip-ion-check", "--lab", "lab-0002"]
    first = mesh.json(*deposit)
    assert first["spectra"] == 1 and mesh.json(*deposit)["deposit"] == first["deposit"]
    assert "--beside" in mesh.run(*deposit, "--max-q", 0.05, status=1).stderr
    assert mesh.json(*deposit, "--max-q", 0.05, "--beside", first["deposit"])["spectra"] == 2
    listed = mesh.json("lab", "deposits", "--lab", "lab-0002")["deposits"]
    assert [(each["name"], each["spectra"]) for each in listed[-2:]] == [("run.mgf", 1), ("run.mgf", 2)]


def test_a_watched_folder_is_deposited_despite_a_faulty_file(mesh, tmp_path):
    watch = subprocess.Popen(mesh.command("lab", "watch", tmp_path, "--lab", "lab-0003", "--settle", 1, "--skip-ion-check"))
    try:
        (tmp_path / "faulty.mgf").write_text("BEGIN IONS\n")
        write_run(tmp_path, "night")

        def names():
            return [each["name"] for each in mesh.json("lab", "deposits", "--lab", "lab-0003")["deposits"]]

        eventually(lambda: "night.mgf" in names(), "the run is deposited")
        assert "faulty.mgf" not in names()
    finally:
        watch.kill()
        watch.wait()


def test_the_gateway_serves_valid_openapi(mesh):
    status, description = mesh.get("/openapi.json")
    validate(description)
    assert status == 200 and "/v1/search" in description["paths"]


def test_only_a_lab_that_opted_in_shows_peaks_and_it_logs_and_rations_them(mesh, queries):
    shown, hidden = [result["hits"][0] for result in mesh.json("search", queries, "--require-complete")["results"][:2]]
    path = "/v1/peaks?lab={lab}&deposit={deposit}&index={index}".format
    status, peaks = mesh.get(path(**shown))
    scored = [round(mz, 3) for mz in spectrum_of("LVNELTEFAK", "library")["mz"] if mz >= 150]
    assert (status, peaks["mz"], max(peaks["intensity"])) == (200, scored, 1)
    assert mesh.get(path(**hidden))[0] == 403
    assert mesh.get(path(**shown), token="wrong")[0] == 401
    assert mesh.get(path(**shown | {"index": 99}))[0] == 404

    greedy = mesh.manifest["researchers"][1]
    assert any(mesh.get(path(**shown), greedy["token"])[0] == 429 for _ in range(1000))
    assert mesh.get(path(**shown))[0] == 200
    log = mesh.folder / "nodes/lab-0000/node.log"
    assert any("showed the peaks" in line and greedy["name"] in line for line in log.read_text().splitlines())
