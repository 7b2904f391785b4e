"""Curators give contexts, and the command, the package and the page show them and filter by them, at guarded labs."""

import csv
import json
import subprocess
import urllib.parse

import pytest
from conftest import PATIENT, eventually, mgf_entry, running, spectrum_of
from playwright.sync_api import expect

import spectramesh

expect.set_options(timeout=60_000)

PEPTIDE = "LVNELTEFAK"
MODIFIED = "[Acetyl]-SAM[Oxidation]PLEWHYR"
CASE = {"organism": "NCBITaxon:9606", "country": "Kenya", "collected": "2026-11", "origin": "clinical"}
STANDARD = {"dataset": "=<b>1</b>", "origin": "synthetic"}
SDRF = "source name\tcharacteristics[organism]\tcharacteristics[age]\tcomment[instrument]\tcomment[data file]\n"


def library(path, copies=1):
    entries = [mgf_entry(spectrum_of(it, f"{path.name} {n}"), SEQ=it) for it in [PEPTIDE, MODIFIED] for n in range(copies)]
    path.write_text("".join(entries))
    return path


def flags_of(context):
    return [f"--{field}={value}" for field, value in context.items()]


def rows_of(path):
    with open(path, newline="") as table:
        return list(csv.DictReader(table, delimiter="\t"))


@pytest.fixture(scope="module")
def guarded(tmp_path_factory, queries):
    folder = tmp_path_factory.mktemp("contexts")
    with running(folder / "mesh", "--labs", "2", "--guarded") as mesh:
        for n, (lab, context, copies) in enumerate([(0, STANDARD, 4), (0, CASE, 1), (0, CASE, 1), (0, {}, 1), (1, {}, 1)]):
            receipt = mesh.json("deposit", library(folder / f"{n}.mgf", copies), "--lab", f"lab-000{lab}", *flags_of(context))
            assert receipt.get("context", {}) == context
            mesh.await_deposit(queries, receipt["lab"], receipt["deposit"])
        mesh.fasta = folder / "protein.fasta"
        mesh.fasta.write_text(f">P1\nMK{PEPTIDE}\n")
        yield mesh


def test_the_command_shows_contexts_and_filters_by_names(guarded, queries, tmp_path):
    patient = ["--deadline-ms", PATIENT]
    wanted = ["--where", "organism=human", "--where", "organism=rat", "--where", "country=KE", "--where", "collected=2026"]
    found = guarded.json("search", queries, *wanted, *patient)
    assert found["status"] == "complete" and {hit["deposit"] for it in found["results"] for hit in it["hits"]} <= {2, 3}
    assert list(found["deposits"]) == ["lab-0000"] and all(it == CASE for it in found["deposits"]["lab-0000"].values())
    assert "(clinical, Homo sapiens, Kenya, 2026-11)" in guarded.run("search", queries, *wanted, *patient).stdout
    guarded.run("identify", queries, "--where", "origin=synthetic", "-o", tmp_path, *patient)
    assert {row["context"] for row in rows_of(tmp_path / "psms.tsv")} == {"dataset==<b>1</b>, origin=synthetic"}

    lines = [" ".join(line.split()) for line in guarded.run("lookup", PEPTIDE, *patient).stdout.splitlines()]
    assert lines[4:7] == ["4 synthetic, =<b>1</b>", "2 clinical, Homo sapiens, Kenya, 2026-11", "1 no context"]
    for peptide in [PEPTIDE, MODIFIED]:
        assert guarded.json("lookup", peptide, *wanted, *patient)["labs"] == [{"lab": "lab-0000", "spectra": 2, "by_context": {"2": 2}}]
    assert "Check its spelling" in guarded.run("lookup", PEPTIDE, "--where", "organism=humna", *patient).stderr
    assert "(synthetic, " in guarded.run("follow", "--fasta", guarded.fasta, "--once", *patient).stdout


def test_bad_input_is_refused_with_its_cause_and_deposits_nothing(guarded, queries, tmp_path):
    assert "the fields are organism" in guarded.run("search", queries, "--where", "species=human", status=2).stderr
    for where, cause in [("origin=patient", "clinical"), ("organism", "organism=human"), ("tissue=", "tissue takes")]:
        status, problem = guarded.get(f"/v1/peptides?peptide={PEPTIDE}&where={urllib.parse.quote(where)}")
        assert status == 400 and cause in problem["detail"]
    new = library(tmp_path / "new.mgf")
    assert "a month" in guarded.run("deposit", new, "--lab", "lab-0001", "--collected", "2026-11-03", status=1).stderr
    assert "name the deposits" in guarded.run("lab", "context", "--lab", "lab-0001", "--organism", "rat", status=1).stderr
    assert [it["context"] for it in guarded.json("lab", "context", "--lab", "lab-0001")["deposits"]] == [{}]


def test_a_blocked_researcher_learns_no_context_and_cannot_test_a_guess(guarded):
    guarded.run("policy", "block", "--everyone", "--lab", "lab-0000")
    try:
        path = f"/v1/peptides?peptide={PEPTIDE}&deadline_ms={PATIENT}&where=country="
        right, wrong = (guarded.get(path + country)[1] for country in ["Kenya", "Peru"])
    finally:
        guarded.run("policy", "allow", "--everyone", "--lab", "lab-0000")
    assert right == wrong and right["coverage"]["missing"] == {"lab-0000": "declined"} and "Kenya" not in json.dumps(right)


def test_the_package_gives_contexts_and_the_tables_of_the_command(guarded, queries, tmp_path):
    client = spectramesh.Client.from_mesh(guarded.folder)
    answer = client.search(queries, where={"origin": "synthetic"}, deadline_ms=PATIENT)
    assert answer[0].hits[0].context == STANDARD and set(answer.to_pandas()["origin"].dropna()) == {"synthetic"}
    assert client.search(queries, as_of=answer)[0].hits[0].context == STANDARD
    assert client.identify(queries, where={"collected": 2026}, deadline_ms=PATIENT)[0].hit.context == CASE
    found = client.lookup(PEPTIDE, where={"organism": ["Homo sapiens", "rat"]}, deadline_ms=PATIENT)
    assert found.contexts == {"lab-0000": [spectramesh.ContextCount(CASE, 2)]}

    guarded.run("lookup", "--fasta", guarded.fasta, "-o", tmp_path / "all.tsv", "--deadline-ms", PATIENT)
    cells = [row["sequence_contexts"] for row in rows_of(tmp_path / "all.tsv")]
    assert list(client.lookup_proteins(guarded.fasta, deadline_ms=PATIENT).to_pandas()["sequence_contexts"]) == cells
    assert any("origin=synthetic (4); no context (1)" in cell for cell in cells)


def test_after_searches_what_the_earlier_filter_left_out(guarded, queries):
    client = spectramesh.Client.from_mesh(guarded.folder)
    earlier = client.search(queries, where={"origin": ["clinical", "cultured"]}, deadline_ms=PATIENT)
    assert not client.search(queries, after=earlier, where={"origin": "clinical"}, deadline_ms=PATIENT)[0].hits
    for where in [None, {"origin": "synthetic"}]:
        with pytest.warns(UserWarning, match="all deposits are searched"):
            assert client.search(queries, after=earlier, where=where, deadline_ms=PATIENT)[0].hits


def test_the_page_shows_contexts_as_text_and_filters_by_them(guarded, queries, browser, tmp_path):
    with browser.new_page() as page:
        faults = []
        page.on("pageerror", lambda error: faults.append(error))
        page.goto(f"{guarded.url}/#token={guarded.token}")
        page.locator("[name=deadline_ms]").evaluate(f"field => field.value = {PATIENT}")
        page.fill("[name=where]", "origin=synthetic")
        page.set_input_files("#file", queries)
        expect(page.locator("#hits .context")).to_have_text(["synthetic, =<b>1</b>"])
        with page.expect_download() as table:
            page.click("#download-table")
        guarded.run("search", queries, "--where", "origin=synthetic", "-o", tmp_path / "hits.tsv", "--deadline-ms", PATIENT)
        assert rows_of(table.value.path())[0]["dataset"] == rows_of(tmp_path / "hits.tsv")[0]["dataset"] == "'=<b>1</b>"

        page.fill("[name=where]", "Organism = human, country=KE")
        page.press("[name=where]", "Enter")
        expect(page.locator("#hits .context")).to_have_text(["clinical, Homo sapiens, Kenya, 2026-11"])
        page.click("#find summary")
        for typed in [PEPTIDE, guarded.fasta.read_text()]:
            page.fill("[name=typed]", typed)
            page.click("#lookup-form button")
            expect(page.locator("#found .context")).to_have_text(["clinical, Homo sapiens, Kenya, 2026-11 (2)"])
        page.fill("[name=where]", "human")
        page.press("[name=where]", "Enter")
        expect(page.locator("#error")).to_contain_text("the fields are organism")
    assert not faults


def test_a_watched_file_waits_for_its_row_of_the_sdrf_file_which_also_corrects_it(tmp_path):
    (tmp_path / "in").mkdir()
    sdrf, said = tmp_path / "study.sdrf.tsv", tmp_path / "said"
    lab = ["--lab", "lab-0000"]
    sdrf.write_text(SDRF)
    library(tmp_path / "in/Run7.mgf")
    with running(tmp_path / "mesh", "--labs", "1") as mesh, said.open("w") as log:
        command = mesh.command("lab", "watch", tmp_path / "in", "--settle", 0, "--sdrf", sdrf, "--origin", "cultured", *lab)
        with subprocess.Popen(command, stdout=log, stderr=log) as watcher:
            try:
                eventually(lambda: "has no row" in said.read_text(), "the watcher misses the row")
                sdrf.write_text(SDRF + "Jane\tHomo sapiens\t61Y\tNT=Q Exactive;AC=MS:1001911\trun7.raw\n")
                eventually(lambda: "as deposit 1" in said.read_text(), "the file is deposited")
            finally:
                watcher.terminate()
        context = {"organism": "Homo sapiens", "instrument": "Q Exactive", "origin": "cultured"}
        assert mesh.json("lab", "deposits", *lab)["deposits"][0]["context"] == context
        sdrf.write_text(sdrf.read_text().replace("Homo sapiens", "Mus musculus"))
        corrected = mesh.json("lab", "context", "--sdrf", sdrf, "--instrument", "", *lab)["deposits"]
        assert [it["context"] for it in corrected] == [{"organism": "Mus musculus", "origin": "cultured"}]
