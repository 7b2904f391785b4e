"""The page keeps a result that it has, and says what helps when something is wrong."""

import re

import pytest
import test_web_runs
from conftest import PEPTIDES, spectrum_of
from playwright.sync_api import expect
from test_web_runs import after_batches, choose, rows_of

page = test_web_runs.page
PLAIN, MODIFIED = PEPTIDES
PHONE = {"width": 390, "height": 720}


def search(page, file):
    page.set_input_files("#file", file)
    expect(page.locator("#download-matches")).to_be_visible()


def paste(page, peptide, line="{}\t{}\n"):
    spectrum = spectrum_of(peptide, "pasted")
    page.locator("#paste").evaluate("panel => panel.open = true")
    page.fill("#paste [name=precursor]", str(spectrum["precursor_mz"]))
    page.fill("#paste [name=peaks]", "".join(map(line.format, spectrum["mz"], spectrum["intensity"])))


def saved_verdicts(page):
    with page.expect_download() as table:
        page.click("#download-matches")
    return rows_of(table.value.path())


def outcome(page):
    """All that the page says, once the first search has ended in a result or an error."""
    expect(page.locator("#error:visible, #download-matches:visible").first).to_be_visible()
    return page.inner_text("main")


def test_a_file_that_is_dropped_on_the_look_ups_field_leaves_the_search_alone(page, queries):
    search(page, queries)
    page.click("#find summary")
    make = "text => { const drag = new DataTransfer(); drag.items.add(new File([text], 'virus.fasta')); return drag; }"
    page.dispatch_event("#lookup-form [name=fasta]", "drop", {"dataTransfer": page.evaluate_handle(make, f">P1\n{PLAIN}\n")})
    assert page.is_visible("#result")
    assert page.input_value("#lookup-form [name=fasta]").endswith("virus.fasta")


def test_a_wrong_setting_that_keeps_a_filter_from_being_used_is_shown(page, queries):
    search(page, queries)
    choose(page, k=0)
    page.fill("[name=where]", "organism=mouse")
    page.press("[name=where]", "Enter")
    expect(page.locator("#options [name=k]")).to_be_visible()


@pytest.mark.parametrize("typed", ["organism=human, mouse", 'organism="human"', "organism=humna"])
def test_a_filter_that_matches_nothing_is_not_blamed_on_the_tolerance(page, queries, typed):
    page.fill("[name=where]", typed)
    page.set_input_files("#file", queries)
    said = outcome(page)
    assert "wider tolerance" not in said


def test_a_filter_without_its_field_is_shown_the_right_form(page, queries):
    page.fill("[name=where]", "human")
    page.set_input_files("#file", queries)
    expect(page.locator("#error")).to_contain_text("human")
    assert re.search(r"\w=\w", page.inner_text("#error"))


@pytest.mark.parametrize("part", ["#verdict", "#error"])
def test_a_phone_scrolls_to_the_outcome_of_pasted_peaks(page, part):
    page.set_viewport_size(PHONE)
    if part == "#error":
        page.fill("#token", "wrong")
    paste(page, PLAIN)
    page.click("#paste button")
    expect(page.locator(part)).to_be_visible()
    expect(page.locator(part)).to_be_in_viewport()


@pytest.mark.parametrize("has_searched", [True, False])
def test_search_again_searches_the_peaks_that_the_form_shows(page, has_searched):
    if has_searched:
        paste(page, PLAIN)
        page.click("#paste button")
        assert PLAIN in outcome(page)
    paste(page, MODIFIED)
    page.click("#settings summary")
    page.click("#options button")
    expect(page.locator("#hits")).to_contain_text(MODIFIED)


def test_a_faulty_pasted_line_is_not_given_another_number(page):
    paste(page, PLAIN)
    page.fill("#paste [name=peaks]", "175.119 tall\n218.150 5400")
    page.click("#paste button")
    expect(page.locator("#error")).to_contain_text("tall")
    assert set(re.findall(r"line (\d+)", page.inner_text("#error"))) <= {"1"}


@pytest.mark.parametrize(("line", "misleading"), [("{} {} ", "wider tolerance"), ("{:.3f},{:.0f}\n", "decimal points")], ids=["one line", "commas"])
def test_peaks_in_another_form_get_no_misleading_advice(page, line, misleading):
    paste(page, PLAIN, line)
    page.click("#paste button")
    said = outcome(page)
    assert misleading not in said


def test_the_table_of_verdicts_names_a_missing_lab(page, mesh, queries):
    with mesh.guarded("lab-0003", "block"):
        search(page, queries)
    rows = saved_verdicts(page)
    assert rows and all(row["missing_lab_count"] != "0" for row in rows)
    assert "lab-0003" in str(rows)


def test_a_search_that_was_refused_is_not_called_interrupted(page, queries):
    page.fill("#token", "wrong")
    page.set_input_files("#file", queries)
    expect(page.locator("#error")).to_contain_text("token")
    page.reload()
    assert "interrupted" not in page.text_content("#notice")


def test_a_fasta_file_is_sent_to_the_look_up_whatever_its_name(page, tmp_path):
    def error_for(name):
        (tmp_path / name).write_text(f">P1\n{PLAIN}\n")
        page.set_input_files("#file", tmp_path / name)
        expect(page.locator("#error")).to_contain_text(name)
        return page.inner_text("#error")

    assert "Look up" in error_for("proteins.fasta")
    said = error_for("proteins.txt")
    assert "Look up" in said


def test_a_cut_of_the_network_is_told_in_plain_words(page, queries):
    after_batches(page, 0, lambda request: request.abort())
    page.set_input_files("#file", queries)
    expect(page.locator("#error")).to_be_visible()
    assert "TypeError" not in page.inner_text("#error")


@pytest.mark.parametrize("button", ["#stop", "#go-on"])
def test_the_focus_stays_on_a_control_when_its_button_goes(page, queries, button):
    after_batches(page, 0, lambda request: None)
    page.set_input_files("#file", queries)
    if button == "#go-on":
        page.click("#stop")
    page.click(button)
    expect(page.locator(button)).to_be_hidden()
    expect(page.locator("body :focus")).to_be_visible()


def test_a_phone_does_not_break_a_contact_within_a_word(page):
    def with_contact(request):
        request.fulfill(json=request.fetch().json() | {"contacts": {"lab-0000": "curator@lab-0000.example.org"}})

    page.set_viewport_size(PHONE)
    page.route("**/v1/peptides?*", with_contact)
    page.click("#find summary")
    page.fill("#lookup-form [name=typed]", PLAIN)
    page.get_by_role("button", name="Look up").click()
    count_lines = "cell => { const text = new Range(); text.selectNodeContents(cell); return text.getClientRects().length; }"
    lines = page.locator("#found td", has_text="curator@").evaluate(count_lines)
    assert lines == 1
