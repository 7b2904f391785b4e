"""The page tells the truth about a whole run: what it searched, at which labs, and what it saves."""

import csv
import gzip

import pytest
from conftest import ODD_FOLDER, PATIENT, PEPTIDES, eventually, mgf_entry, spectrum_of
from playwright.sync_api import expect

expect.set_options(timeout=60_000)


@pytest.fixture
def page(browser, mesh):
    with browser.new_page(viewport={"width": 1280, "height": 800}) as page:
        faults = []
        page.on("pageerror", lambda error: faults.append(error))
        page.goto(f"{mesh.url}/#token={mesh.token}")
        page.set_default_timeout(120_000)
        choose(page, deadline_ms=PATIENT)
        yield page
    assert not faults


def choose(page, **settings):
    for name, value in settings.items():
        page.locator(f"#options [name={name}]").evaluate(f"field => field.value = '{value}'")


def run_of(folder, count):
    """Every third precursor is an isotope peak."""
    spectra = [spectrum_of(list(PEPTIDES)[n % 2], n) for n in range(count)]
    for spectrum in spectra[2::3]:
        spectrum["precursor_mz"] += 1.00335 / 2
    (folder / "run.mgf").write_text("".join(mgf_entry(each, TITLE=f'"scan" {n}') for n, each in enumerate(spectra)))
    return folder / "run.mgf"


def rows_of(path):
    with open(path, newline="") as table:
        return list(csv.DictReader(table, delimiter="\t"))


def saved(page):
    with page.expect_download() as table:
        page.click("#download-table")
    return table.value.suggested_filename, rows_of(table.value.path())


def after_batches(page, count, handle):
    """Hands every later batch to `handle`. The question of what the mesh holds has no peaks, and is no batch."""
    seen = []

    def route(request):
        if request.request.post_data_buffer.startswith(b'{"spectra":[{"precursor_mz":500,"mz":[],"intensity":[]}]'):
            return request.continue_()
        seen.append(request)
        return request.continue_() if len(seen) <= count else handle(request)

    page.route("**/v1/search", route)
    return seen


def test_the_whole_file_is_searched_and_saved_as_the_command_saves_it(page, mesh, tmp_path):
    run = run_of(tmp_path, 2150)
    page.set_input_files("#file", run)
    expect(page.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    expect(page.locator("#progress")).to_have_text("2,150 of 2,150 searched")
    page.fill("#list-controls [name=text]", '" 2149')
    expect(page.locator("#spectra button")).to_have_count(1)
    name, rows = saved(page)
    mesh.run("search", run, "-o", tmp_path / "hits.tsv", "--batch-size", 100, "--deadline-ms", PATIENT)
    expected = [row | {"file": "run.mgf"} for row in rows_of(tmp_path / "hits.tsv")]
    assert (name, list(rows[0])) == ("run.hits.tsv", list(expected[0]))
    assert rows == expected


def test_a_long_run_at_a_far_gateway_goes_in_bundles_and_gives_the_same_table(page, mesh, tmp_path):
    run, bundles = run_of(tmp_path, 9050), []
    page.evaluate("""() => {
        const near = fetch;
        window.fetch = (...given) => new Promise((go) => setTimeout(go, 1500)).then(() => near(...given));
    }""")
    page.on("response", lambda reply: reply.url.endswith("/web/searches") and bundles.append(reply.status))
    page.route("**/web/searches", lambda request: request.fulfill(status=413), times=1)
    page.set_input_files("#file", run)
    rows = saved(page)[1]
    mesh.run("search", run, "-o", tmp_path / "hits.tsv", "--deadline-ms", PATIENT)
    alike = {"file": "", "batch": "", "coverage": ""}
    assert [row | alike for row in rows] == [row | alike for row in rows_of(tmp_path / "hits.tsv")]
    assert {200, 413} <= set(bundles)


def test_a_run_goes_on_after_the_network_was_cut(page, tmp_path):
    seen = after_batches(page, 1, lambda request: request.abort() if len(seen) == 2 else request.continue_())
    page.set_input_files("#file", run_of(tmp_path, 250))
    expect(page.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    assert len({row["id"] for row in saved(page)[1]}) == 250 and len(seen) == 4


def test_a_run_that_had_to_stop_says_so_in_its_table_and_can_go_on(page, tmp_path):
    after_batches(page, 1, lambda request: request.abort())
    page.set_input_files("#file", run_of(tmp_path, 250))
    expect(page.locator("#status")).to_have_text("Stopped: 100 of 250 spectra")
    expect(page.locator("#download-matches")).to_be_hidden()
    name, rows = saved(page)
    assert name == "run.only-100-of-250.hits.tsv"
    assert [row["id"] for row in rows if row["status"] == "not searched"] == [f'"scan" {n}' for n in range(100, 250)]
    page.unroute("**/v1/search")
    page.click("#go-on")
    expect(page.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    assert {row["status"] for row in saved(page)[1]} == {"complete"}


def interrupted(page, run):
    """Reloads the page when two batches have been answered."""
    after_batches(page, 2, lambda request: None)
    page.set_input_files("#file", run)
    count = "async () => (await Promise.all((await caches.keys()).map(async (it) => (await caches.open(it)).keys()))).flat().length"
    eventually(lambda: page.evaluate(count) == 2, "two answers are saved")
    page.reload()
    page.unroute_all(behavior="ignoreErrors")
    choose(page, deadline_ms=PATIENT)
    expect(page.locator("#notice")).to_contain_text("The search of run.mgf was interrupted")
    return after_batches(page, 0, lambda request: request.continue_())


def test_a_run_goes_on_after_a_reload_and_a_new_search_deletes_its_answers(page, tmp_path):
    run = run_of(tmp_path, 350)
    seen = interrupted(page, run)
    assert "lab-0000" not in page.evaluate("async () => (await caches.match('answers/0')).text()")
    page.set_input_files("#file", run)
    expect(page.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    expect(page.locator("#progress")).to_have_text("350 of 350 searched, 200 of them earlier")
    resumed = saved(page)
    assert len(seen) == 2
    (kept,) = page.evaluate("caches.keys()")
    assert "BEGIN IONS" not in page.evaluate("async () => (await caches.match('file')).text()")
    page.set_input_files("#file", run)
    expect(page.locator("#progress")).to_have_text("350 of 350 searched")
    eventually(lambda: kept not in page.evaluate("caches.keys()"), "the answers are deleted")
    assert saved(page) == resumed and len(seen) == 6


@pytest.mark.parametrize("change", ["a peak", "a setting"])
def test_saved_answers_serve_no_other_search(page, tmp_path, change):
    run = run_of(tmp_path, 350)
    seen = interrupted(page, run)
    if change == "a peak":
        run.write_text(run.read_text().replace("\n114.", "\n115.", 1))
    else:
        choose(page, precursor=10)
    page.set_input_files("#file", run)
    expect(page.locator("#progress")).to_have_text("350 of 350 searched")
    assert len(seen) == 4


def test_batches_that_a_proxy_finds_too_large_are_split(page, tmp_path):
    def limit(request):
        return request.fulfill(status=413) if len(request.request.post_data_buffer) > 5000 else request.continue_()

    after_batches(page, 0, limit)
    page.set_input_files("#file", run_of(tmp_path, 250))
    expect(page.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    rows = [row for row in saved(page)[1] if row["rank"] in ("", "1")]
    assert [row["id"] for row in rows] == [f'"scan" {n}' for n in range(250)] and int(rows[-1]["batch"]) > 2


def test_coverage_speaks_of_the_whole_run_and_missing_labs_can_be_asked_again(page, mesh, tmp_path):
    held = []
    after_batches(page, 1, held.append)
    page.set_input_files("#file", run_of(tmp_path, 250))
    eventually(lambda: page.text_content("#status") == "Searching: 100 of 250 spectra" and len(held) == 2, "two batches are held")
    with mesh.guarded("lab-0003", "block"):
        for request in held:
            request.fulfill(response=request.fetch())
    expect(page.locator("#status")).to_have_text("Partial: 3 of 4 labs")
    expect(page.locator("#lab-notes")).to_contain_text("lab-0003 is missing for 150 of 250 spectra.")
    expect(page.locator("#verdict")).not_to_contain_text("searched without")
    page.locator("#spectra button").nth(100).click()
    expect(page.locator("#verdict")).to_contain_text("searched without lab-0003")
    page.unroute("**/v1/search")
    page.click("#go-on")
    expect(page.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    expect(page.locator("#verdict")).not_to_contain_text("searched without")


def test_labs_that_all_decline_are_not_taken_for_a_search_without_hits(page, mesh, queries):
    choose(page, precursor=7)
    with mesh.guarded("lab-0000"), mesh.guarded("lab-0001"), mesh.guarded("lab-0002"), mesh.guarded("lab-0003"):
        page.set_input_files("#file", queries)
        expect(page.locator("#error")).to_contain_text("No lab answered. Missing labs: 4 declined. The lab answers you only standard searches")
    expect(page.locator("#status")).to_have_text("No lab answered")
    expect(page.locator("#progress")).to_contain_text("0 of 3 searched")
    assert "No hit" not in page.inner_text("body") and "wider tolerance" not in page.inner_text("body")


def test_labs_that_all_miss_the_deadline_are_not_taken_for_a_search_without_hits(page, queries):
    def too_late(request):
        answer = request.fetch().json() | {"status": "partial", "coverage": {"covered": {}, "missing": {"lab-0000": "deadline"}}}
        request.fulfill(json=answer | {"results": [result | {"hits": []} for result in answer["results"]]})

    after_batches(page, 0, too_late)
    page.set_input_files("#file", queries)
    expect(page.locator("#verdict")).to_contain_text("No lab answered. Missing labs: 1 deadline. The deadline was too short")
    assert "No hit" not in page.inner_text("body") and "wider tolerance" not in page.inner_text("body")


def test_a_spectrum_without_a_match_is_listed_with_its_best_score(page, queries):
    def doubt(request):
        answer = request.fetch().json()
        best = answer["results"][0]["hits"][0]
        # The second hit has the evidence, and the third is too close a rival.
        scores = {"KAFETLENVL": 0.666, "LVNELTEFAK": 0.151, "VLNELTEFAK": 0.15}
        answer["results"][0]["hits"] = [best | {"peptide": peptide, "score": score} for peptide, score in scores.items()]
        request.fulfill(json=answer)

    after_batches(page, 0, doubt)
    page.set_input_files("#file", queries)
    expect(page.locator("#spectra button").first).to_contain_text("No confident match0.666")


def test_a_match_without_an_error_rate_is_only_a_candidate(page, queries):
    page.set_input_files("#file", queries)
    expect(page.locator("#counts")).to_contain_text("0 identified at 1% FDR, and 2 candidates. So few matches have no error rate")
    expect(page.locator("#verdict")).to_contain_text("no assured error rate")
    expect(page.locator("#spectra .strong")).to_have_count(0)


MZML = (ODD_FOLDER / "renamed-terms.mzML").read_bytes()
BAD_FILES = {
    "proteins.fasta": (b">P1\nLVNELTEFAK\n", "FASTA"),
    "empty.mgf": (b"", "the file is empty"),
    "cut.mzXML": (b"<mzXML><msRun>", "cut off"),
    "library.blib": (b"SQLite format 3\0" + bytes(496), "use `spectramesh search`"),
    "cut.mzML": (MZML[: MZML.index(b"</spectrumList>")], "Copy or convert it again"),
    "cut.mzML.gz": (gzip.compress(MZML)[:-20], "Copy or convert it again"),
    "joined.mzML": (MZML[: MZML.rindex(b"<spectrum ")] + MZML, "cut off"),
}


@pytest.mark.parametrize("name", BAD_FILES)
def test_a_file_that_cannot_be_read_is_named_and_leaves_no_results(page, queries, tmp_path, name):
    page.set_input_files("#file", queries)
    expect(page.locator("#status")).to_contain_text("Complete")
    seen = after_batches(page, 0, lambda request: request.continue_())
    (tmp_path / name).write_bytes(BAD_FILES[name][0])
    page.set_input_files("#file", tmp_path / name)
    expect(page.locator("#error")).to_contain_text(f"{name} cannot be read, and nothing was searched.")
    expect(page.locator("#error")).to_contain_text(BAD_FILES[name][1])
    page.click("#settings summary")
    page.click("#options button")
    for part in ["#result", "#spectra-card", "#notice"]:
        expect(page.locator(part)).to_be_hidden()
    assert not seen


def test_entries_that_were_left_out_are_counted_in_the_name_of_the_table(page, queries, tmp_path):
    (tmp_path / "run.mgf").write_text(queries.read_text() + "BEGIN IONS\nPEPMASS=x\nEND IONS\n")
    page.set_input_files("#file", tmp_path / "run.mgf")
    expect(page.locator("#progress")).to_have_text("3 of 3 searched, 1 left out")
    assert saved(page)[0] == "run.1-left-out.hits.tsv"


def test_a_token_starts_a_waiting_search_and_repeats_no_other(page, mesh, queries):
    page.fill("#token", f"“{mesh.token}”")
    page.set_input_files("#file", queries)
    expect(page.locator("#error")).to_contain_text("curly quote")
    seen = after_batches(page, 0, lambda request: request.continue_())
    page.evaluate(f"location.hash = 'token={mesh.token}'")
    expect(page.locator("#status")).to_contain_text("Complete")
    page.dispatch_event("#token", "change")
    page.locator("#spectra button").nth(1).click()
    expect(page.locator("#mirror-note")).to_contain_text("lab-0001")
    assert len(seen) == 1


@pytest.mark.parametrize(("setting", "words"), [({"precursor": ""}, "Precursor"), ({"isotope_errors": "0-2"}, "as in 0, 1, 2")])
def test_a_wrong_setting_is_named_and_not_sent(page, queries, setting, words):
    seen = after_batches(page, 0, lambda request: request.continue_())
    choose(page, **setting)
    page.set_input_files("#file", queries)
    expect(page.locator("#error")).to_contain_text(words)
    assert not seen


def test_the_keyboard_moves_through_the_list_and_past_the_hits(page, tmp_path):
    page.set_input_files("#file", run_of(tmp_path, 30))
    expect(page.locator("#status")).to_contain_text("Complete")
    page.locator("#spectra button").first.click()
    page.keyboard.press("ArrowDown")
    expect(page.locator("#query-id")).to_have_text('"scan" 1')
    for _ in range(2):
        page.keyboard.press("Tab")
    expect(page.locator("#download-table")).to_be_focused()
    page.locator("#hits tbody tr").first.focus()
    page.keyboard.press("Tab")
    expect(page.locator("#hits tbody tr").first).not_to_be_focused()


def test_a_phone_shows_an_error_on_its_screen_and_needs_no_sideways_scrolling(page, queries, tmp_path):
    page.set_viewport_size({"width": 390, "height": 700})
    page.set_input_files("#file", queries)
    expect(page.locator("#status")).to_contain_text("Complete")
    assert page.evaluate("[document.documentElement, ...document.querySelectorAll('.scrolls')].every(it => it.scrollWidth <= it.clientWidth)")
    (tmp_path / "empty.mgf").touch()
    page.set_input_files("#file", tmp_path / "empty.mgf")
    expect(page.locator("#error")).to_be_in_viewport()


def test_settings_outlast_a_reload_and_are_then_on_show(page):
    page.click("#settings summary")
    page.fill("#options [name=precursor]", "10")
    page.reload()
    expect(page.locator("#options [name=precursor]")).to_have_value("10")
    expect(page.locator("#options")).to_be_visible()
    expect(page.locator("#paste-form")).to_be_hidden()
