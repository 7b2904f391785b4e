"""The command line, the package and the page give the same identifications, in files that other tools read."""

import dataclasses
import gzip
import os
import pickle
import random
import subprocess
import xml.etree.ElementTree

import pandas
import pytest
from conftest import PATIENT, eventually, mgf_entry, running
from playwright.sync_api import expect
from pyteomics import mass, mzid, mztab, proforma

import spectramesh

expect.set_options(timeout=60_000)

HELD, ABSENT = 300, 500
#: Not every version of pandas reads the last digit right.
EXACT = dict.fromkeys(["q_value", "peptide_q_value", "margin"], float)


def measured(sequence, chance):
    """Most of the b and y ions, among noise."""
    cuts = range(1, len(sequence))
    ions = [mass.fast_mass(sequence[:cut], ion_type="b", charge=1) for cut in cuts]
    ions += [mass.fast_mass(sequence[cut:], ion_type="y", charge=1) for cut in cuts]
    mz = [ion for ion in ions if chance.random() < 0.85] + [chance.uniform(150, 1200) for _ in range(8)]
    intensity = [chance.uniform(20, 100) for _ in mz]
    return {"precursor_mz": mass.fast_mass(sequence, charge=2), "mz": mz, "intensity": intensity}


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    """A guarded mesh, a run whose titles are its true peptides, and what `identify` wrote about it."""
    folder, chance = tmp_path_factory.mktemp("identify"), random.Random(1)
    peptides = ["".join(chance.choices("ADEFGHLMNPQSTVY", k=11)) + "K" for _ in range(HELD + ABSENT + 3000)]
    library = peptides[:HELD] + peptides[HELD + ABSENT :]
    (folder / "library.mgf").write_text("".join(mgf_entry(measured(each, chance), SEQ=each) for each in library))
    run = [mgf_entry(measured(each, chance), TITLE=each, RTINSECONDS=n) for n, each in enumerate(peptides[: HELD + ABSENT])]
    (folder / "run.mgf").write_text("".join(run))
    proteins = [f">P{n} Protein <{n}>\n{''.join(peptides[n : n + 10])}\n" for n in range(0, HELD, 10)]
    (folder / "proteins.fasta").write_text("".join(proteins))
    with running(folder / "mesh", "--labs", "1", "--guarded") as mesh:
        mesh.run("deposit", folder / "library.mgf", "--lab", "lab-0000")
        command = ["identify", folder / "run.mgf", "-o", folder, "--fasta", folder / "proteins.fasta"]
        is_covered = lambda: mesh.json(*command, "--deadline-ms", PATIENT)["coverage"]["covered"].get("lab-0000")
        eventually(is_covered, "the deposit is covered")
        yield mesh, folder, pandas.read_csv(folder / "psms.tsv", sep="\t", converters=EXACT)


def test_the_package_agrees_with_the_command_line(study):
    mesh, folder, psms = study
    identified = psms[psms.identified]
    assert len(identified) > 0.9 * HELD and (identified.id == identified.peptide).all()
    assert {"weak", "decoy_won"} < set(psms.verdict)

    client = spectramesh.Client.from_mesh(mesh.folder)
    frame = client.identify(folder / "run.mgf", deadline_ms=PATIENT).to_pandas()
    columns = ["id", "peptide", "q_value", "identified", "verdict", "margin", "peptide_q_value", "index"]
    assert frame[columns].to_dict("list") == psms[columns].to_dict("list")


def test_mztab_and_the_report_hold_the_same_counts(study, browser):
    _, folder, psms = study
    document = mztab.MzTab(str(folder / "results.mztab"))
    rows = document.spectrum_match_table
    assert len(rows) == psms.identified.sum() and len(document.protein_table) == HELD // 10
    assert (rows["start"] == rows["retention_time"] % 10 * 12 + 1).all()

    page = browser.new_page()
    page.goto((folder / "report.html").as_uri())
    expect(page.locator(".count", has_text="are identified").locator("b")).to_have_text(str(psms.identified.sum()))
    expect(page.locator("svg .decoy")).to_be_visible()
    page.close()


def test_a_decoy_in_the_pin_has_its_spectrums_mass(study):
    _, folder, _ = study
    pin = pandas.read_csv(folder / "psms.pin", sep="\t")
    decoys = pin[pin.Label == -1]
    assert len(decoys) > 10
    for row in decoys.itertuples():
        weighed = proforma.ProForma.parse(row.Peptide[2:-2]).mass
        assert weighed == pytest.approx(row.CalcMass, abs=0.001)
        assert weighed + 1.00335 * row.isotope_error == pytest.approx(row.ExpMass, rel=3e-5)


def test_a_small_run_has_candidates_and_an_estimate_but_nothing_in_its_mztab(study, tmp_path):
    mesh, folder, psms = study
    wanted = set(psms[psms.identified].id[:25])
    entries = ["BEGIN IONS" + rest for rest in (folder / "run.mgf").read_text().split("BEGIN IONS")[1:]]
    (run := tmp_path / "swab.mgf").write_text("".join(entry for entry in entries if any(title in entry for title in wanted)))
    summary = mesh.json("identify", run, "-o", tmp_path, "--fasta", folder / "proteins.fasta", "--deadline-ms", PATIENT)
    assert (summary["confident_spectra"], summary["identified_spectra"], summary["confident_q_value"]) == (25, 0, 0.04)
    assert "estimate that 4.0% are wrong" in (tmp_path / "report.html").read_text()
    document = mztab.MzTab(str(tmp_path / "results.mztab"))
    assert len(document.spectrum_match_table) == len(document.protein_table) == 0
    assert spectramesh.Client.from_mesh(mesh.folder).identify(run, deadline_ms=PATIENT).confident_q_value == 0.04


def assert_mokapot_finds_the_held_peptides(pin, folder):
    if "MOKAPOT" not in os.environ:
        pytest.skip("MOKAPOT NOT RUN: set MOKAPOT to its command")
    lenient = ["--train_fdr", "0.05", "--test_fdr", "0.05", "--max_iter", "2"]
    # mokapot's seed, 1 by default, does not reach the generator that splits its folds.
    seeded = ("import numpy; make = numpy.random.default_rng; numpy.random.default_rng = lambda seed=None: make(1 if seed is None else seed); "
              "from mokapot.mokapot import main; main()")
    python = os.path.join(os.path.dirname(os.environ["MOKAPOT"]), "python")
    subprocess.run([python, "-c", seeded, pin, "--dest_dir", folder, *lenient], check=True)
    rescored = pandas.read_csv(folder / "mokapot.psms.txt", sep="\t")
    accepted = rescored[rescored["mokapot q-value"] <= 0.01]
    assert (accepted.Peptide == "-." + accepted.SpecId.str.split(":target:").str[1] + ".-").sum() > max(0.9 * HELD, 0.95 * len(accepted))
    return rescored


def test_mokapot_rescores_the_pin_file(study, tmp_path):
    _, folder, _ = study
    assert_mokapot_finds_the_held_peptides(folder / "psms.pin", tmp_path)


def test_mokapot_rescores_the_pin_of_two_files_with_the_same_scan_numbers(study, tmp_path):
    mesh, folder, _ = study
    entries = ["BEGIN IONS" + rest for rest in (folder / "run.mgf").read_text().split("BEGIN IONS")[1:]]
    files = [tmp_path / "even run.mgf", tmp_path / "odd run.mgf"]
    for first, file in enumerate(files):
        file.write_text("".join(entries[first::2]))
    mesh.json("identify", *files, "-o", tmp_path, "--deadline-ms", PATIENT)
    rescored = assert_mokapot_finds_the_held_peptides(tmp_path / "psms.pin", tmp_path)
    assert rescored.SpecId.is_unique and rescored.ScanNr.duplicated().any()


def test_the_page_draws_only_confident_matches_and_downloads_the_same_table(study, browser):
    mesh, folder, psms = study
    page = browser.new_page(viewport={"width": 1440, "height": 900})
    page.goto(f"{mesh.url}/#token={mesh.token}")
    page.locator("[name=deadline_ms]").evaluate(f"field => field.value = {PATIENT}")
    page.set_input_files("#file", folder / "run.mgf")
    page.click("#with-isotopes", timeout=60_000)
    expect(page.locator("#download-matches")).to_be_visible()
    expect(page.locator("#counts")).to_contain_text(f"{psms.identified.sum()} identified")
    expect(page.locator("#verdict")).to_contain_text("Identified")
    expect(page.locator("#generated")).to_be_hidden()

    page.fill("#list-controls [name=text]", psms[psms.verdict == "weak"].id.iloc[-1].lower())
    page.click("#spectra button")
    expect(page.locator("#verdict")).to_contain_text("No confident match")
    expect(page.locator("#sequence span, #plot .ion")).to_have_count(0)
    page.locator("#hits tbody tr").first.click()
    expect(page.locator("#verdict")).to_contain_text("only a similarity")
    with page.expect_download() as plot:
        page.click("#download-plot")
    assert "No confident match" in "".join(xml.etree.ElementTree.parse(plot.value.path()).getroot().itertext())

    page.fill("#list-controls [name=text]", "")
    page.check("#list-controls [name=confident]")
    page.select_option("#list-controls [name=order]", "confidence")
    expected = psms[psms.confident].sort_values("margin", ascending=False, kind="stable")
    page.locator("#spectra").evaluate("list => list.scrollTop = list.scrollHeight")
    expect(page.locator("#spectra button")).to_have_count(len(expected))
    assert [item.get_attribute("title") for item in page.locator("#spectra button").all()] == list(expected.id)
    with page.expect_download() as table:
        page.click("#download-matches")
    saved, written = (pandas.read_csv(path, sep="\t", dtype=str) for path in [table.value.path(), folder / "psms.tsv"])
    assert saved.drop(columns="file").equals(written.drop(columns=["file", "retention_time_s", "proteins"]))
    page.close()


def test_mzidentml_and_skylines_list_hold_the_identified_matches(study):
    _, folder, psms = study
    identified = psms[psms.identified]
    with mzid.read(str(folder / "results.mzid"), read_schema=False) as reader:
        results = list(reader)
    items = [result["SpectrumIdentificationItem"][0] for result in results]
    assert [result["spectrum title"] for result in results] == list(identified.id)
    assert [item["PeptideSequence"] for item in items] == list(identified.peptide)
    assert [item["PSM-level q-value"] for item in items] == list(identified.q_value)
    assert [item["PeptideEvidenceRef"][0]["accession"] for item in items] == list(identified.proteins)

    listed = pandas.read_csv(folder / "results.ssl", sep="\t")
    assert list(listed.sequence) == list(identified.peptide) and set(listed.file) == {str(folder / "run.mgf")}
    assert list(listed.scan) == [f"index={place:.0f}" for place in identified.retention_time_s]


def test_hits_that_nobody_has_looked_at_can_be_pickled_and_compared(study):
    mesh, folder, _ = study
    found = spectramesh.Client.from_mesh(mesh.folder).identify(folder / "run.mgf", deadline_ms=PATIENT)
    again = pickle.loads(pickle.dumps(found))
    assert type(dataclasses.asdict(found.answer[0])["hits"]) is list
    assert again == found
    hits = {result.id: result.hits for result in again.answer}
    assert len(again) >= HELD and all(any(hit is match.hit for hit in hits[match.id]) for match in again)


def test_the_page_finds_the_same_variants_as_the_command(study, browser, tmp_path):
    mesh, folder, psms = study
    chance, held = random.Random(3), list(psms[psms.identified].peptide[:130])
    peptides = held[120:] + [it[:5] + "W" + it[6:] for it in held[:120]]
    run, fasta = tmp_path / "run.mgf", tmp_path / "proteins.fasta.gz"
    run.write_text("".join(mgf_entry(measured(it, chance), TITLE=f"<b>{it}") for it in peptides))
    fasta.write_bytes(gzip.compress((folder / "proteins.fasta").read_bytes()))
    mesh.run("identify", run, "-o", tmp_path, "--variants", "--fasta", fasta, "--deadline-ms", PATIENT)
    expected = (tmp_path / "variants.tsv").read_text().replace(str(run), "run.mgf")
    assert expected.count("->W") >= 100

    with browser.new_page() as page:
        page.goto(f"{mesh.url}/#token={mesh.token}")
        page.click("#settings summary")
        page.fill("[name=deadline_ms]", str(PATIENT))
        page.fill("[name=isotope_errors]", "0, 1, 2")
        page.set_input_files("#file", run)
        for file, words in (run, "not a FASTA file"), (fasta, "Complete: "):
            with page.expect_file_chooser() as chooser:
                page.click("#find-variants", timeout=120_000)
            chooser.value.set_files(file)
            expect(page.locator("#variants")).to_contain_text(words, timeout=120_000)
        expect(page.locator("#variants tbody tr")).to_have_count(expected.count("\n") - 1)
        expect(page.locator("#variants tbody td").first).to_contain_text("<b>")
        with page.expect_download() as table:
            page.click("#download-variants")
        assert (table.value.suggested_filename, table.value.path().read_text()) == ("run.variants.tsv", expected)


def test_the_package_finds_the_same_variants_as_the_command(study, tmp_path):
    mesh, folder, psms = study
    chance, held = random.Random(2), list(psms[psms.identified].peptide[:30])
    changed = [it[:5] + "W" + it[6:] for it in held[:20]]
    (tmp_path / "run.mgf").write_text("".join(mgf_entry(measured(it, chance), TITLE=it) for it in held[20:] + changed))
    fasta = folder / "proteins.fasta"
    mesh.run("identify", tmp_path / "run.mgf", "-o", tmp_path, "--variants", "--fasta", fasta, "--deadline-ms", PATIENT)
    table = pandas.read_csv(tmp_path / "variants.tsv", sep="\t").sort_values("id")

    found = spectramesh.Client.from_mesh(mesh.folder).variants(tmp_path / "run.mgf", fasta, deadline_ms=PATIENT)
    assert found.coverage.complete and [(it.id, it.peptide) for it in found] == list(zip(changed, held))
    assert sum(it.confident and f"{it.peptide[5]}6->W" in it.explanations for it in found) >= 18
    columns = ["id", "peptide", "site", "confident", "index"]
    assert found.to_pandas().sort_values("id")[columns].to_dict("list") == table[columns].to_dict("list")


def test_the_packages_variants_of_a_table_name_the_background(study, tmp_path):
    mesh, folder, psms = study
    chance, held = random.Random(2), list(psms[psms.identified].peptide[:30])
    run = [it[:5] + "W" + it[6:] for it in held[:20]] + held[20:]
    table = pandas.DataFrame([measured(it, chance) | {"charge": 2, "id": own, "file": "ab"[n % 2]} for n, (it, own) in enumerate(zip(run, held))])
    (host := tmp_path / "host.fasta").write_text(f">HOST\n{''.join(held[:10])}\n")
    found = spectramesh.Client.from_mesh(mesh.folder).variants(table, folder / "proteins.fasta", background=host, deadline_ms=PATIENT)
    assert {it.id: (it.peptide, it.background) for it in found} == {it: (it, "HOST" if it in held[:10] else None) for it in held[:20]}
    assert {it.background for it in found if it.confident} == {None}


def test_variants_take_only_the_tolerances_of_an_earlier_search(study):
    mesh, folder, psms = study
    chance, client = random.Random(2), spectramesh.Client.from_mesh(mesh.folder)
    run = [measured(it[:5] + "W" + it[6:], chance) | {"charge": 2} for it in psms[psms.identified].peptide[:20]]
    found = client.variants(run, folder / "proteins.fasta", as_of=client.search(run, min_score=0.99, deadline_ms=PATIENT))
    assert sum(it.confident for it in found) >= 18
    with pytest.raises(spectramesh.MeshError, match="within 0.05 Da"):
        client.variants(run, folder / "proteins.fasta", as_of=client.search(run, fragment_da=0.5, deadline_ms=PATIENT))


def test_variants_leave_out_a_lab_that_an_iterator_names(mesh, tmp_path):
    (fasta := tmp_path / "known.fasta").write_text(">P\nLVNELTEFAK\n")
    client, run = spectramesh.Client.from_mesh(mesh.folder), [measured("LVNEVTEFAK", random.Random(2)) | {"charge": 2}]
    assert [it.hit.lab for it in client.variants(run, fasta, deadline_ms=PATIENT)] == ["lab-0000"]
    assert "lab-0000" not in client.variants(run, fasta, exclude_labs=iter(["lab-0000"]), deadline_ms=PATIENT).coverage.covered
