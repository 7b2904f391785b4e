"""The page in everyday use: reloads, slips, phones, keyboards and bad networks cost no result and no budget."""

import re
import xml.etree.ElementTree as ElementTree

import pytest
from conftest import PATIENT, PEPTIDES, mgf_entry, spectrum_of
from playwright.sync_api import expect
from test_web_runs import after_batches, choose, interrupted, page, run_of, saved  # noqa: F401

PEPTIDE = next(iter(PEPTIDES))
PHONE = {"width": 390, "height": 700}


@pytest.fixture
def tab(page):  # noqa: F811
    return page


def search(tab, file, status="Complete: 4 of 4 labs"):
    tab.set_input_files("#file", file)
    expect(tab.locator("#status")).to_have_text(status)


def look_up(tab):
    tab.locator("#find").evaluate("it => it.open = true")
    tab.fill("#lookup-form [name=typed]", PEPTIDE)
    tab.locator("#lookup-form button").first.click()


def lone_spectrum(folder, title="lone"):
    (folder / "lone.mgf").write_text(mgf_entry(spectrum_of(PEPTIDE, "query"), TITLE=title))
    return folder / "lone.mgf"


def test_a_finished_result_outlasts_a_reload_and_is_not_searched_again(tab, tmp_path):
    search(tab, run_of(tmp_path, 250))
    table, counts, batches = saved(tab), tab.text_content("#counts"), after_batches(tab, 0, lambda request: request.continue_())
    tab.reload()
    expect(tab.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    expect(tab.locator("#progress")).to_have_text("250 of 250 searched, 250 of them earlier")
    assert (saved(tab), tab.text_content("#counts"), batches) == (table, counts, [])


def test_a_run_goes_on_with_its_own_settings_or_says_why_not(tab, tmp_path):
    run = run_of(tmp_path, 350)
    tab.evaluate("addEventListener('pagehide', () => sessionStorage.setItem('options', 'precursor=10'))")
    interrupted(tab, run)
    expect(tab.locator("#options [name=precursor]")).to_have_value("20")
    choose(tab, precursor=10)
    search(tab, run)
    expect(tab.locator("#notice")).to_contain_text("The settings have changed")


def test_one_right_match_is_not_called_wrong(tab, tmp_path):
    search(tab, lone_spectrum(tmp_path))
    expect(tab.locator("#counts")).to_contain_text("1 candidate. So few matches have no error rate")
    assert "wrong" not in tab.text_content("#counts")


def test_a_slip_costs_no_result(tab, tmp_path):
    search(tab, run_of(tmp_path, 3))
    tab.click("#paste summary")
    tab.fill("#paste-form [name=peaks]", "175.119 1200")
    tab.click("#paste summary")
    tab.click("#with-isotopes")
    expect(tab.locator("#run-settings")).to_contain_text("isotope errors 0, 1, 2")
    expect(tab.locator("#status")).to_be_visible()  # While it is hidden, it still has the first search's text.
    expect(tab.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    for slip in ("human", "organsim=human"):
        tab.fill("[name=where]", slip)
        tab.click("#use-settings")
        expect(tab.locator("#error")).to_contain_text(slip.split("=")[0])
        expect(tab.locator("#progress")).to_have_text("3 of 3 searched")
        expect(tab.locator("#run-name")).to_have_text("run.mgf")


def test_a_saved_plot_has_its_whole_caption(tab, mesh, tmp_path):
    title = '"run".17.17.2 File:"' + "a_long_name_" * 20 + '.raw", NativeID:"controllerType=0 controllerNumber=1 scan=17"'
    with mesh.guarded("lab-0003", "block"):
        search(tab, lone_spectrum(tmp_path, title), "Partial: 3 of 4 labs")
    with tab.expect_download() as plot:
        tab.click("#download-plot")
    picture = plot.value.path().read_text()
    lines = [it.text for it in ElementTree.fromstring(picture).findall("{*}text")]
    assert ("".join(lines[:-1]), lines[-1]) == (title, f"Candidate · {PEPTIDE} · partial coverage")
    tab.goto("about:blank")
    tab.set_content(picture)
    assert tab.evaluate("[...document.querySelectorAll('svg > text')].every((it) => it.getBBox().width < it.parentNode.width.baseVal.value)")


def test_a_look_up_starts_once_it_has_a_token(tab, mesh):
    tab.fill("#token", "")
    look_up(tab)
    expect(tab.locator("#found")).to_contain_text("Enter your token")
    tab.fill("#token", mesh.token)
    tab.locator("#token").blur()
    expect(tab.locator("#found")).to_contain_text("Complete: it is at 1 of the 4 labs")


def test_verdicts_outlast_a_repeat_that_fails(tab, mesh, tmp_path):
    with mesh.guarded("lab-0003", "block"):
        search(tab, run_of(tmp_path, 3), "Partial: 3 of 4 labs")
    counts = tab.text_content("#counts")
    tab.route("**/v1/search", lambda request: request.abort())
    tab.click("#go-on")
    expect(tab.locator("#error")).to_contain_text("Check your network")
    expect(tab.locator("#download-matches")).to_be_visible()
    assert tab.text_content("#counts") == counts


@pytest.mark.parametrize("size", [PHONE, {"width": 1280, "height": 800}])
def test_a_row_with_a_context_can_be_read(tab, tmp_path, size):
    def with_context(request):
        answer, context = request.fetch().json(), {"tissue": "blood plasma of the left arm", "country": "Kenya"}
        answer["deposits"] = {hit["lab"]: {hit["deposit"]: context} for it in answer["results"] for hit in it["hits"]}
        request.fulfill(json=answer)

    tab.set_viewport_size(size)
    after_batches(tab, 0, with_context)
    search(tab, lone_spectrum(tmp_path))
    lines = "it => { const all = document.createRange(); all.selectNodeContents(it); return all.getClientRects().length; }"
    assert tab.locator("#hits td").nth(1).evaluate(lines) == 1
    assert 1 <= tab.locator("#hits .context").first.evaluate(lines) <= 3


def test_a_phone_shows_each_answer(tab, tmp_path):
    tab.set_viewport_size(PHONE)
    tab.locator("#settings").evaluate("it => it.open = true")
    search(tab, run_of(tmp_path, 3))
    expect(tab.locator("#progress")).to_be_in_viewport()
    tab.locator("#spectra button").nth(1).click()
    expect(tab.locator("#verdict")).to_be_in_viewport(ratio=1)
    look_up(tab)
    expect(tab.locator("#found table")).to_be_in_viewport(ratio=0.9)


def test_a_bad_gateway_gets_advice_for_the_page(tab, tmp_path):
    tab.route("**/v1/**", lambda request: request.fulfill(status=502, body="<html>Bad Gateway</html>"))
    look_up(tab)
    expect(tab.locator("#found")).to_contain_text("tell your administrator")
    tab.set_input_files("#file", lone_spectrum(tmp_path))
    expect(tab.locator("#error")).to_contain_text("tell your administrator")
    assert "--" not in tab.text_content("#error")


def test_a_slow_line_gets_a_longer_deadline_and_an_answer(browser, mesh, tmp_path):
    with browser.new_page() as tab:
        tools = tab.context.new_cdp_session(tab)
        tools.send("Network.enable")
        tools.send("Network.emulateNetworkConditions", {"offline": False, "latency": 1200, "downloadThroughput": -1, "uploadThroughput": -1})
        tab.goto(f"{mesh.url}/#token={mesh.token}", timeout=120_000)
        tab.set_input_files("#file", lone_spectrum(tmp_path))
        expect(tab.locator("#status")).to_have_text(re.compile("Complete|Partial"))


def test_a_filter_that_keeps_nothing_is_doubted(tab):
    tab.fill("[name=where]", "tissue=plasam")
    look_up(tab)
    expect(tab.locator("#found .warning")).to_contain_text("check the filter")
    assert "Complete" not in tab.text_content("#found")


def test_pasted_peaks_do_not_outlast_their_token(tab):
    tab.click("#paste summary")
    tab.fill("#paste-form [name=peaks]", "175.119 1200")
    tab.fill("#token", "somebody-elses")
    tab.reload()
    expect(tab.locator("#paste-form [name=peaks]")).to_have_value("")


def test_the_keyboard_spends_no_mirror_plots_and_zooms(tab, tmp_path):
    search(tab, run_of(tmp_path, 12))
    expect(tab.locator("#mirror-note")).to_contain_text("Below the axis")
    asked = []
    tab.on("request", lambda request: "/v1/peaks" in request.url and asked.append(request))
    tab.locator("#spectra [aria-current=true]").focus()
    for _ in range(6):
        tab.keyboard.press("ArrowDown")
    tab.click("#mirror-note button")
    expect(tab.locator("#mirror-note")).to_contain_text("Below the axis")
    assert len(asked) == 1

    whole = tab.locator("#plot .peak").count()
    tab.locator("#plot").press("+")
    assert 0 < tab.locator("#plot .peak").count() < whole
    tab.locator("#plot").press("0")
    assert tab.locator("#plot .peak").count() == whole


def test_a_dropped_file_is_searched(tab, tmp_path):
    holding = "(text) => { const it = new DataTransfer(); it.items.add(new File([text], 'dropped.mgf')); return it; }"
    files = tab.evaluate_handle(holding, lone_spectrum(tmp_path).read_text())
    tab.dispatch_event("#drop", "drop", {"dataTransfer": files})
    expect(tab.locator("#verdict")).to_contain_text("Candidate")


def test_a_map_of_many_labs_has_a_square_for_each(tab, tmp_path):
    def among_many(request):
        answer = request.fetch().json()
        answer["coverage"]["covered"] |= {f"far-{nth}": 0 for nth in range(196)}
        request.fulfill(json=answer)

    after_batches(tab, 0, among_many)
    search(tab, lone_spectrum(tmp_path), "Complete: 200 of 200 labs")
    expect(tab.locator("#labs.dense span")).to_have_count(200)


def test_the_page_works_by_plain_http_under_another_name(browser, mesh, tmp_path):
    """That is no secure context, so the browser offers neither a cache nor encryption."""
    with browser.new_page() as tab:
        tab.route("**/*", lambda it: it.fulfill(response=it.fetch(url=it.request.url.replace("http://gateway.test", mesh.url))))
        tab.goto(f"http://gateway.test/#token={mesh.token}")
        assert not tab.evaluate("isSecureContext")
        choose(tab, deadline_ms=PATIENT)
        search(tab, lone_spectrum(tmp_path))
        tab.reload()
        expect(tab.locator("#notice")).to_contain_text("Choose lone.mgf again")
