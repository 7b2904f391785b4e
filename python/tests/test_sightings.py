"""Sightings through the command, Python, the web page and `follow`."""

import json
import time

import pandas
import pyarrow.parquet
import pytest
from conftest import PEPTIDES, mgf_entry, running, spectrum_of
from playwright.sync_api import expect

from spectramesh import Client, PartialAnswerWarning, Rejected, Sighting

FIRST, SECOND = PEPTIDES
MONTH = time.strftime("%Y-%m", time.gmtime())
expect.set_options(timeout=60_000)


def deposit(mesh, folder, lab, peptide, seeds, *flags):
    (library := folder / f"{lab}-{seeds[0]}.mgf").write_text("".join(mgf_entry(spectrum_of(peptide, seed), SEQ=peptide) for seed in seeds))
    return mesh.json("deposit", library, "--lab", lab, *flags)["deposit"]


@pytest.fixture(scope="module")
def seen(tmp_path_factory):
    """Two labs have the first peptide, of which a search shows one. The third lab is empty."""
    folder = tmp_path_factory.mktemp("seen")
    with running(folder / "mesh", "--labs", "3", "--guarded") as mesh:
        deposit(mesh, folder, "lab-0000", FIRST, [1, 2])
        deposit(mesh, folder, "lab-0000", FIRST, ["query"], "--organism", "=human")
        deposit(mesh, folder, "lab-0001", FIRST, [3])
        yield mesh


def test_every_format_of_the_command_has_the_same_rows(seen, queries, tmp_path):
    for ending in ["json", "tsv", "parquet"]:
        assert "3 spectra" in seen.run("seen", queries, "-o", tmp_path / f"seen.{ending}").stderr
    answer = json.loads((tmp_path / "seen.json").read_text())
    first, second = answer["results"][0]["sightings"]
    assert first == {"lab": "lab-0000", "score": 1.0, "peptide": FIRST, "spectra": 3, "deposits": 2,
                     "first_deposited": MONTH, "best": {"deposit": 2, "index": 0}}
    assert (second["lab"], second["spectra"]) == ("lab-0001", 1)
    assert [result["sightings"] for result in answer["results"][1:]] == [[], []] and answer["status"] == "complete"
    assert answer["deposits"]["lab-0000"] == {"2": {"organism": "=human"}}

    table, typed = pandas.read_csv(tmp_path / "seen.tsv", sep="\t"), pandas.read_parquet(tmp_path / "seen.parquet")
    assert list(table) == list(typed) and list(typed["id"]) == ['"query" 0', '"query" 0', '"query" 1', '"query" 2']
    for column in ["id", "lab", "score", "spectra", "deposits", "first_deposited", "best_deposit", "best_index", "status"]:
        assert list(table[column].dropna()) == list(typed[column].dropna())
    assert list(typed["spectra"][:2]) == [3, 1] and (typed["organism"][0], table["organism"][0]) == ("=human", "'=human")
    assert json.loads(pyarrow.parquet.read_metadata(tmp_path / "seen.parquet").metadata[b"spectramesh"])["coverage"] == answer["coverage"]

    shown = seen.run("seen", queries).stdout
    assert f"lab-0000   1.00        3         2  {MONTH}  {FIRST}: 2 / 0" in shown
    assert shown.count("no covered lab has seen it") == shown.count("too few peaks") == 1
    assert "mzTab" in seen.run("seen", queries, "-o", tmp_path / "seen.mztab", status=1).stderr
    assert "from 0.5" in seen.run("seen", queries, "--min-score", "0.3", status=1).stderr
    assert "two decimals" in seen.run("seen", queries, "--min-score", "0.705", status=3).stderr


@pytest.mark.parametrize("command", ["seen", "search"])
def test_a_parquet_file_without_any_match_has_the_types_of_one_with_matches(seen, queries, tmp_path, command):
    seen.run(command, queries, "-o", tmp_path / "full.parquet")
    seen.run(command, queries, "--labs", "lab-0002", "-o", tmp_path / "empty.parquet")
    assert pyarrow.parquet.read_schema(tmp_path / "full.parquet").types == pyarrow.parquet.read_schema(tmp_path / "empty.parquet").types
    assert set(pandas.read_parquet(tmp_path)["peptide"].dropna()) == {FIRST}


def test_as_of_takes_over_the_options_of_sightings_and_not_those_of_a_search(seen, queries, tmp_path):
    seen.run("seen", queries, "--min-score", "1", "--min-matched-peaks", "7", "-o", tmp_path / "seen.json")
    seen.run("search", queries, "-k", "3", "--min-score", "0.1", "-o", tmp_path / "search.json")
    again = seen.run("seen", queries, "--as-of", tmp_path / "seen.json", "--json")
    assert again.stderr.count("warning") == again.stderr.count("1 of 3 spectra have fewer than 7 peaks") == 1
    assert json.loads(again.stdout)["options"]["min_matched_peaks"] == 7
    assert len(json.loads(again.stdout)["results"][0]["sightings"]) == 1
    assert len(seen.json("seen", queries, "--as-of", tmp_path / "search.json")["results"][0]["sightings"]) == 2
    assert seen.json("search", queries, "--as-of", tmp_path / "seen.json")["results"][0]["hits"]
    assert not seen.json("seen", queries, "--after", tmp_path / "seen.json")["results"][0]["sightings"]


def test_python_gives_the_rows_of_the_command(seen, queries):
    client = Client.from_mesh(seen.folder)
    answer = client.seen(queries)
    first, second = answer[0].sightings
    assert first == Sighting("lab-0000", 1.0, FIRST, 3, 2, MONTH, 2, 0, first.contact) and first.context == {"organism": "=human"}
    assert second.score == seen.json("seen", queries)["results"][0]["sightings"][1]["score"]
    assert answer.coverage.complete and [len(result.sightings) for result in answer] == [2, 0, 0]
    frame = answer.to_pandas()
    assert list(frame["spectra"].fillna(0)) == [3, 1, 0, 0] and set(frame["status"]) == {"complete"}

    strict = client.seen([spectrum_of(FIRST, "query")], min_score=1)
    assert len(client.seen(queries, as_of=strict)[0].sightings) == 1 and not client.seen(queries, after=answer)[0].sightings
    with pytest.warns(PartialAnswerWarning, match="standard sightings"):
        assert not client.seen(queries, min_matched_peaks=2)[0].sightings
    with pytest.raises(Rejected, match="min_score"):
        client.seen(queries, min_score=0.1)


def test_python_warns_of_a_spectrum_that_can_have_no_sighting(seen, queries):
    whole = spectrum_of(FIRST, "query")
    for spectra in (queries, [whole | {"mz": whole["mz"][:5], "intensity": whole["intensity"][:5]}]):
        with pytest.warns(UserWarning, match="1 of . spectra have fewer than 6 peaks.*`min_matched_peaks`"):
            Client.from_mesh(seen.folder).seen(spectra)


def test_the_page_shows_and_saves_the_table_of_the_command(seen, queries, browser, tmp_path):
    page, faults = browser.new_page(), []
    page.on("pageerror", lambda error: faults.append(error))
    page.goto(f"{seen.url}/#token={seen.token}")
    page.set_input_files("#file", queries)
    page.click("#see-all")
    expect(page.locator("#sightings")).to_contain_text("1 of 3 spectra were seen, at 2 labs. Complete: 3 of 3 labs.")
    expect(page.locator("#sightings")).to_contain_text("1 of 3 spectra have fewer than 6 peaks")
    expect(page.locator("#sightings tbody tr").first).to_contain_text(f"32{MONTH}1.00{FIRST}")
    with page.expect_download() as saved:
        page.click("#download-sightings")
    seen.run("seen", queries, "-o", tmp_path / "seen.tsv")
    ours, theirs = (pandas.read_csv(path, sep="\t").drop(columns=["file", "coverage"]) for path in (saved.value.path(), tmp_path / "seen.tsv"))
    pandas.testing.assert_frame_equal(ours, theirs, check_dtype=False)

    page.locator("#spectra button").nth(2).click()
    page.click("#see-one")
    expect(page.locator("#sightings")).to_contain_text("It was seen at 0 labs.")
    page.fill("#token", "another")
    expect(page.locator("#sightings")).to_be_hidden()
    assert not faults


def test_follow_tells_of_each_lab_and_each_new_deposit_once_and_spends_nothing_meanwhile(tmp_path):
    (file := tmp_path / "unknown.mgf").write_text(mgf_entry(spectrum_of(FIRST, "query"), TITLE="first"))
    with running(tmp_path / "mesh", "--labs", "2", "--guarded") as mesh:

        def news():
            lines = map(json.loads, mesh.run("follow", file, "--sightings", "--once", "--json").stdout.splitlines())
            return [(line["id"], line["lab"], line["spectra"], line["best"]["deposit"]) for line in lines]

        mesh.run("policy", "budget", "1", "--lab", "lab-0001", status=0)
        deposit(mesh, tmp_path, "lab-0000", FIRST, [1, 2])
        deposit(mesh, tmp_path, "lab-0000", SECOND, [3])
        assert news() == [("first", "lab-0000", 2, 1)]
        assert news() == []
        deposit(mesh, tmp_path, "lab-0001", FIRST, [1])
        assert news() == [("first", "lab-0001", 1, 1)]
        mesh.run("policy", "budget", "100", "--lab", "lab-0001")

        deposit(mesh, tmp_path, "lab-0000", FIRST, [4])
        assert news() == [("first", "lab-0000", 1, 3)]
        file.write_text(mgf_entry(spectrum_of(SECOND, "query"), TITLE="second") + file.read_text())
        assert news() == [("second", "lab-0000", 1, 2)]
        assert "--sightings" in mesh.run("follow", file, "--min-score", "0.8", "--once", status=2).stderr
