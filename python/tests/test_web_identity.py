"""A result on the page belongs to one token and one set of settings: those that the page shows."""

import pytest
from conftest import PATIENT, eventually
from playwright.sync_api import expect
from test_web_runs import after_batches, page, run_of, saved  # noqa: F401

# ruff: noqa: F811


@pytest.fixture(scope="module")
def blocked_token(mesh):
    """That of a researcher whom lab-0000 declines."""
    token = max(mesh.run("admin", "add-researcher", "blocked-on-the-page").stdout.split(), key=len)
    mesh.run("policy", "block", "blocked-on-the-page", "--ahead", "--lab", "lab-0000")

    def is_declined():
        status, answer = mesh.get(f"/v1/peptides?peptide=LVNELTEFAK&deadline_ms={PATIENT}", token)
        return status == 200 and answer["coverage"]["missing"] == {"lab-0000": "declined"}

    eventually(is_declined, "the lab declines")
    return token


def stop_after_a_batch(page, run):
    after_batches(page, 1, lambda request: None)
    page.set_input_files("#file", run)
    expect(page.locator("#status")).to_have_text("Searching: 100 of 250 spectra")
    page.click("#stop")
    page.unroute_all(behavior="ignoreErrors")
    assert "lab-0000" in labs_in_table(page)


def labs_in_table(page):
    return {row["lab"] for row in saved(page)[1]}


def test_a_stopped_run_gives_nothing_to_another_token(page, blocked_token, tmp_path):
    stop_after_a_batch(page, run_of(tmp_path, 250))
    page.evaluate(f"location.hash = 'token={blocked_token}'")
    expect(page.locator("#token")).to_have_value(blocked_token)
    page.click("#go-on")
    expect(page.locator("#progress")).to_contain_text("250 of 250 searched")
    labs = labs_in_table(page)
    assert "lab-0000" not in labs and "lab-0001" in labs


def test_an_emptied_token_leaves_no_result_to_ask_about(page, mesh, queries):
    page.set_input_files("#file", queries)
    expect(page.locator("#status")).to_contain_text("Complete")
    page.click("#find summary")
    page.fill("#lookup-form [name=typed]", "LVNELTEFAK")
    page.get_by_role("button", name="Look up", exact=True).click()
    expect(page.locator("#found")).to_contain_text("lab-0000")
    page.fill("#token", "")
    assert not any(page.is_visible(part) for part in ["#result", "#found", "#download-matches", "#spectra button >> nth=0"])
    assert mesh.token not in page.evaluate("JSON.stringify(sessionStorage)")
    page.fill("#token", mesh.token)
    page.click("#go-on")
    expect(page.locator("#progress")).to_have_text("3 of 3 searched")


def test_a_search_that_waited_for_a_token_has_the_settings_of_the_form(page, mesh, queries):
    page.fill("#token", "")
    page.press("#token", "Tab")
    page.set_input_files("#file", queries)
    expect(page.locator("#error")).to_contain_text("Enter your token")
    page.fill("[name=where]", "organism=yeti")
    page.fill("#token", mesh.token)
    page.press("#token", "Tab")
    expect(page.locator("#status")).to_contain_text("Complete")
    assert labs_in_table(page) == {""}
    expect(page.locator("#run-settings")).to_contain_text("organism=yeti")


def test_a_stopped_run_starts_afresh_with_other_settings(page, tmp_path):
    stop_after_a_batch(page, run_of(tmp_path, 250))
    page.fill("[name=where]", "organism=yeti")
    is_told = page.is_visible("#other-settings")
    page.click("#go-on")
    expect(page.locator("#status")).to_contain_text("Complete")
    assert labs_in_table(page) == {""}
    assert is_told and not page.is_visible("#other-settings")


def test_a_stopped_run_goes_on_with_a_new_deadline(page, tmp_path):
    stop_after_a_batch(page, run_of(tmp_path, 250))
    page.click("#settings summary")
    page.fill("[name=deadline_ms]", "55000")
    seen = after_batches(page, 0, lambda request: request.continue_())
    page.click("#go-on")
    expect(page.locator("#status")).to_contain_text("Complete")
    assert len(seen) == 2 and "--deadline-ms=55000" in page.get_attribute("#download-table", "title")
