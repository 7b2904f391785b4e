"""Sequences and proteins are looked up alike by the command, the package and the page, at guarded labs."""

import contextlib
import csv
import gzip
import itertools
import json
import subprocess
import xml.etree.ElementTree

import pytest
from conftest import PATIENT, eventually, mgf_entry, running
from playwright.sync_api import expect
from pyteomics import mass

import spectramesh

expect.set_options(timeout=60_000)

SHIFTS = {"Carbamidomethyl": 57.021464, "Phospho": 79.966331}
FASTA = ">V1 <b>spike</b>\nMYICENQDSISSKLVNELTEFAKGGGGGGWR\nHHHHHHDEFR\n>V2 capsid\nWWWWWWK\n"
HOST = ">H1 host\nAAAIVNELTEFAKAAA\n"
HELD = {
    "lab-0000": ["YIC[Carbamidomethyl]ENQDSISSK", "LVNELTEFAK", "LVNELT[Phospho]EFAK", "LVNELT[Phospho]EFAK"],
    "lab-0001": ["IVNELTEFAK", "LVNELTEFAKR", "HHHDEFR"],
    "lab-0002": ["YYYYYYK"],
}
FORMS = {"lab-0000": {"LVNELTEFAK": 1, "LVNELT[Phospho]EFAK": 2}, "lab-0001": {"IVNELTEFAK": 1}}


def deposit(mesh, lab, peptides, *flags):
    def entry(peptide):
        name = peptide.partition("[")[2].partition("]")[0]
        precursor = mass.fast_mass(peptide.replace(f"[{name}]", ""), charge=2) + SHIFTS.get(name, 0) / 2
        return mgf_entry({"precursor_mz": precursor, "mz": [200.0], "intensity": [1.0]}, SEQ=peptide)

    path = mesh.folder / "library.mgf"
    path.write_text("".join(map(entry, peptides)))
    number = mesh.json("deposit", path, "--lab", lab, *flags)["deposit"]
    eventually(lambda: mesh.get("/v1/peptides?sequence=AAK")[1].get("coverage", {}).get("covered", {}).get(lab) == number, "it is covered")


@contextlib.contextmanager
def filled(folder):
    (folder / "virus.fasta").write_text(FASTA)
    (folder / "host.fasta.gz").write_bytes(gzip.compress(HOST.encode()))
    with running(folder / "mesh", "--labs", "3", "--guarded") as mesh:
        for lab, peptides in HELD.items():
            deposit(mesh, lab, peptides)
        mesh.virus, mesh.host = folder / "virus.fasta", folder / "host.fasta.gz"
        mesh.proteins = ["--fasta", mesh.virus, "--background", mesh.host, "--deadline-ms", PATIENT]
        yield mesh


@pytest.fixture(scope="module")
def guarded(tmp_path_factory):
    with filled(tmp_path_factory.mktemp("lookups")) as mesh:
        yield mesh


@contextlib.contextmanager
def blocked(mesh, *labs):
    for lab in labs:
        mesh.run("policy", "block", "--everyone", "--lab", lab)
    try:
        yield
    finally:
        for lab in labs:
            mesh.run("policy", "allow", "--everyone", "--lab", lab)


@pytest.fixture
def page(browser, guarded):
    with browser.new_page() as page:
        faults = []
        page.on("pageerror", lambda error: faults.append(error))
        page.goto(f"{guarded.url}/#token={guarded.token}")
        page.locator("[name=deadline_ms]").evaluate(f"field => field.value = {PATIENT}")
        page.click("#find summary")
        yield page
    assert not faults


def rows_of(path):
    with open(path, newline="") as table:
        return list(csv.DictReader(table, delimiter="\t"))


def test_a_sequence_finds_every_form_with_i_and_l_alike(guarded):
    status, answer = guarded.get(f"/v1/peptides?sequence=LVNEITEFAK&deadline_ms={PATIENT}")
    assert (status, answer["status"]) == (200, "complete")
    assert answer["labs"] == [{"lab": lab, "spectra": sum(forms.values()), "forms": forms} for lab, forms in FORMS.items()]
    for wrong in ["sequence=PEM%5BOxidation%5DK", "sequence=", "sequence=PEK&peptide=PEK", ""]:
        assert guarded.get(f"/v1/peptides?{wrong}")[0] == 400


def test_a_bare_peptide_keeps_its_own_count_and_shows_its_other_forms(guarded, page):
    found = spectramesh.Client.from_mesh(guarded.folder).lookup("LVNELTEFAK", deadline_ms=PATIENT)
    assert found.labs == {"lab-0000": 1}
    assert found.other_forms == {"lab-0000": {"LVNELT[Phospho]EFAK": 2}, "lab-0001": {"IVNELTEFAK": 1}}
    said = guarded.run("lookup", "YICENQDSISSK", "--deadline-ms", PATIENT).stdout
    assert "lab-0000 1 YIC[Carbamidomethyl]ENQDSISSK" in " ".join(said.split())
    page.fill("[name=typed]", "YICENQDSISSK")
    page.click("#lookup-form button")
    expect(page.locator("#found")).to_contain_text("it is at 0 of the 3 labs covered. Other forms of its sequence are at 1.")
    assert page.locator("#found td").all_inner_texts()[:3] == ["lab-0000", "YIC[Carbamidomethyl]ENQDSISSK", "1"]


def test_each_sequence_costs_one_spectrum_and_a_batch_that_does_not_fit_is_declined(tmp_path):
    absent = ["".join(letters) + "K" for letters in itertools.islice(itertools.product("ADEFG", repeat=6), 2500)]
    with filled(tmp_path) as mesh:
        def used():
            return mesh.json("lab", "log", "--lab", "lab-0000")["searchers"][0]["budget_used"]

        client = spectramesh.Client.from_mesh(mesh.folder)
        before = used()
        found = client.lookup_sequences([*absent, "LVNELTEFAK", "IVNEITEFAK"], deadline_ms=PATIENT)
        assert found.coverage.complete and used() == before + 2502
        assert {sequence: labs for sequence, labs in found.results.items() if labs} == {"LVNELTEFAK": FORMS, "IVNEITEFAK": FORMS}
        mesh.run("policy", "budget", used() + 1, "--lab", "lab-0000")
        with pytest.warns(spectramesh.PartialAnswerWarning):
            found = client.lookup_sequences(["LVNELTEFAK", "AAK"], deadline_ms=PATIENT)
        assert found.coverage.missing == {"lab-0000": "declined"} and list(found.results["LVNELTEFAK"]) == ["lab-0001"]
        with pytest.raises(spectramesh.Rejected, match="at most 2000"):
            client._gateways.post("peptides", {"sequences": absent[:2001]})


def test_an_answer_that_would_be_too_large_is_refused_and_the_package_halves_its_batch(guarded):
    twins = ["".join(letters) + "A" * 88 + "K" for letters in itertools.islice(itertools.product("IL", repeat=11), 2000)]
    deposit(guarded, "lab-0002", twins[:150])
    client = spectramesh.Client.from_mesh(guarded.folder)
    with pytest.raises(spectramesh.Rejected, match="send at most .* at once"):
        client._gateways.post("peptides", {"sequences": twins, "deadline_ms": PATIENT})
    found = client.lookup_sequences(twins, deadline_ms=PATIENT)
    assert found.coverage.complete and found.results == dict.fromkeys(twins, {"lab-0002": dict.fromkeys(twins[:150], 1)})


def test_the_command_maps_proteins_and_marks_the_background(guarded, tmp_path):
    said = guarded.run("lookup", *guarded.proteins, "-o", tmp_path / "map.svg", "-o", tmp_path / "all.tsv").stdout
    lines = [" ".join(line.split()) for line in said.splitlines()]
    assert lines[0] == "V1 <b>spike</b>, 41 residues: it has peptides at 1 of the 3 labs that answered."
    assert lines[2].startswith("lab-0000 1 1 1 29.3% #############oooooooooo.................")
    assert lines[3].startswith("lab-0001 0 1 0 0.0% ............ooooooooooo.................")
    assert "V2 capsid, 7 residues: no covered lab holds any of its 1 peptides." in lines and "complete: 3 of 3 labs covered." in lines
    held = [[row[key] for key in ["start", "end", "background", "lab", "peptide", "spectra"]] for row in rows_of(tmp_path / "all.tsv") if row["lab"]]
    assert held == [
        ["2", "13", "", "lab-0000", "YIC[Carbamidomethyl]ENQDSISSK", "1"],
        ["14", "23", "H1", "lab-0000", "LVNELTEFAK", "1"],
        ["14", "23", "H1", "lab-0000", "LVNELT[Phospho]EFAK", "2"],
        ["14", "23", "H1", "lab-0001", "IVNELTEFAK", "1"],
    ]
    picture = "".join(xml.etree.ElementTree.parse(tmp_path / "map.svg").getroot().itertext())
    assert "<b>spike</b>" in picture and "complete: 3 of 3 labs" in picture and "YICENQDSISSK" in picture
    labs = guarded.json("lookup", *guarded.proteins, "--semi-tryptic")["proteins"][0]["labs"]
    assert [(it["lab"], it["sequences"], it["residues"]) for it in labs] == [("lab-0000", 1, 12), ("lab-0001", 1, 7)]


def test_the_package_and_the_page_give_the_table_of_the_command(guarded, page, tmp_path):
    guarded.run("lookup", *guarded.proteins, "-o", tmp_path / "all.tsv")
    expected = rows_of(tmp_path / "all.tsv")
    found = spectramesh.Client.from_mesh(guarded.folder).lookup_proteins(guarded.virus, background=guarded.host, deadline_ms=PATIENT)
    assert found.to_pandas().fillna("").astype(str).to_dict("records") == [{key: row[key] for key in row if key != "coverage"} for row in expected]

    page.set_input_files("[name=fasta]", guarded.virus)
    page.set_input_files("[name=background]", guarded.host)
    page.click("#lookup-form button")
    expect(page.locator(".share summary span:last-child")).to_have_text(["29.3%, 1 peptide", "0.0%, 0 peptides"])
    expect(page.locator("#found h3").first).to_contain_text("<b>spike</b>")
    page.locator(".share summary").last.click()
    expect(page.locator(".share td")).to_have_text(["14–23", "IVNELTEFAK", "1", "also in H1"])
    with page.expect_download() as table:
        page.click("#download-peptides")
    assert rows_of(table.value.path()) == expected


def test_a_lab_that_is_missing_is_named_and_no_answer_is_no_absence(guarded, page, tmp_path):
    page.fill("[name=typed]", FASTA)
    with blocked(guarded, "lab-0000"):
        assert "lab-0000 is missing (declined), and may hold it" in guarded.run("lookup", *guarded.proteins, "--require-complete", status=3).stdout
        page.click("#lookup-form button")
        expect(page.locator("#found")).to_contain_text("may hold it too: lab-0000 (declined)")
    with blocked(guarded, "lab-0000", "lab-0001", "lab-0002"):
        done = guarded.run("lookup", *guarded.proteins, "-o", tmp_path / "all.tsv", status=3)
        assert "no lab answered" in done.stderr and "holds" not in done.stdout and not (tmp_path / "all.tsv").exists()
        page.click("#lookup-form button")
        expect(page.locator("#found")).to_contain_text("No lab answered")


def test_follow_prints_each_form_at_each_lab_once_and_catches_up_with_a_lab_that_was_away(tmp_path):
    with filled(tmp_path) as mesh:
        def follow(status=0):
            lines = mesh.run("follow", *mesh.proteins, "--once", "--json", status=status).stdout.splitlines()
            return sorted((it["lab"], it["peptide"], it["background"]) for it in map(json.loads, lines))

        def used():
            return mesh.json("lab", "log", "--lab", "lab-0000")["searchers"][0]["budget_used"]

        assert follow() == [
            ("lab-0000", "LVNELTEFAK", "H1"),
            ("lab-0000", "LVNELT[Phospho]EFAK", "H1"),
            ("lab-0000", "YIC[Carbamidomethyl]ENQDSISSK", None),
            ("lab-0001", "IVNELTEFAK", "H1"),
        ]
        before = used()
        assert follow() == [] and used() == before
        deposit(mesh, "lab-0000", ["LVNELTEFAK", "WWWWWWK"], "--beside", 1)
        deposit(mesh, "lab-0002", ["GGGGGGWR"])
        with blocked(mesh, "lab-0002"):
            assert follow(status=3) == [("lab-0000", "WWWWWWK", None)]
        assert follow() == [("lab-0002", "GGGGGGWR", None)]
        deposit(mesh, "lab-0001", ["WWWWWWK"])
        with subprocess.Popen(mesh.command("follow", *mesh.proteins), stdout=subprocess.PIPE, text=True) as follower:
            line = follower.stdout.readline()
            follower.terminate()
        assert line.startswith("V2 1-7: WWWWWWK at lab-0001, spectra: 1")
