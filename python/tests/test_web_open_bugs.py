"""The page's open bugs. Each test demands the right behaviour, and is strictly expected to fail by that demand alone.

A case without the mark is a control, which leaves the trigger out. When you fix a bug, take its mark off.
"""

import gzip
import re
import time
from pathlib import Path

import pytest
from conftest import PATIENT, PEPTIDES, eventually, mgf_entry, running, spectrum_of
from playwright.sync_api import expect
from pyteomics import mass
from test_web_runs import choose, page, run_of  # noqa: F401

# ruff: noqa: F811

FIRST, SECOND = PEPTIDES
LAPTOP, PHONE = 1280, 390
COMPLETE = "Complete: 3 of 3 labs"


class Unmet(AssertionError):
    """Any other error means that the scene was not staged, and fails the test."""


def open_bug(bug):
    return pytest.mark.xfail(reason=bug, raises=Unmet, strict=True)


def case(bug, *values):
    return pytest.param(*values, marks=open_bug(bug))


@pytest.fixture
def demand(page, request):
    """Waits until `look` gives something that `is_right`. A failure that is expected is not awaited for long."""
    seconds = 2 if request.node.get_closest_marker("xfail") else 60

    def wait(look, is_right=bool):
        give_up = time.monotonic() + seconds
        while not is_right(found := look()):
            if time.monotonic() > give_up:
                raise Unmet(repr(found))
            page.wait_for_timeout(100)

    return wait


def ions_of(sequence):
    cuts = range(1, len(sequence))
    mz = sorted(mass.fast_mass(part, ion_type=kind, charge=1) for cut in cuts for part, kind in [(sequence[:cut], "b"), (sequence[cut:], "y")])
    return {"precursor_mz": mass.fast_mass(sequence, charge=2), "mz": mz, "intensity": [50] * len(mz)}


UNIDENTIFIED = ions_of("GASPVTDQEHFYK")


def file_of(folder, *spectra, name="run.mgf", title="scan"):
    (folder / name).write_text("".join(mgf_entry(each, TITLE=f"{title} {n}") for n, each in enumerate(spectra)))
    return folder / name


@pytest.fixture(scope="module")
def mesh(tmp_path_factory, queries):
    """The first lab has both peptides, the second an unidentified spectrum, and the third nothing."""
    folder = tmp_path_factory.mktemp("open-bugs")
    with running(folder / "mesh", "--labs", "3") as mesh:
        (library := folder / "library.mgf").write_text("".join(mgf_entry(spectrum_of(each, "library"), SEQ=each) for each in PEPTIDES))
        mesh.run("deposit", library, "--lab", "lab-0000", "--organism", "human", "--origin", "cultured", "--country", "Kenya")
        mesh.run("deposit", file_of(folder, UNIDENTIFIED), "--lab", "lab-0001", "--keep-unidentified")
        for lab in ("lab-0000", "lab-0001"):
            mesh.await_deposit(queries, lab, 1)
        yield mesh


@pytest.fixture(scope="module")
def blocked_token(mesh):
    """The answers of this researcher lack lab-0002."""
    token = max(mesh.run("admin", "add-researcher", "blocked").stdout.split(), key=len)
    mesh.run("policy", "block", "blocked", "--ahead", "--lab", "lab-0002")

    def is_declined():
        status, answer = mesh.get(f"/v1/peptides?peptide={FIRST}&deadline_ms={PATIENT}", token)
        return status == 200 and answer["coverage"]["missing"] == {"lab-0002": "declined"}

    eventually(is_declined, "the lab declines")
    return token


def search(page, file, status=COMPLETE):
    page.set_input_files("#file", file)
    expect(page.locator("#status")).to_contain_text(status)
    expect(page.locator("#download-table")).to_be_visible()


def see(page, button="#see-all"):
    page.click(button)
    expect(page.locator("#download-sightings")).to_be_visible()


def download(page, button):
    with page.expect_download() as saved:
        page.click(button)
    return saved.value


def until(page, condition):
    """Playwright runs the handlers of routes only while it is called."""
    eventually(lambda: page.wait_for_timeout(20) or condition(), "the page gets that far")


@pytest.mark.parametrize("title", ["s", case("PG1", "a_long_title_" * 12)], ids=["short", "long"])
def test_a_labs_name_is_not_broken_in_the_table_of_sightings(page, demand, tmp_path, title):
    search(page, file_of(tmp_path, UNIDENTIFIED, UNIDENTIFIED, title=title))
    see(page)
    lines_of = "cell => { const text = new Range(); text.selectNodeContents(cell); return text.getClientRects().length; }"
    demand(lambda: page.locator("#sightings").get_by_text("lab-0001", exact=True).first.evaluate(lines_of), lambda lines: lines == 1)


@pytest.mark.parametrize("width", [LAPTOP, case("PG2", PHONE)])
def test_the_answer_about_sightings_begins_on_the_screen(page, demand, tmp_path, width):
    page.set_viewport_size({"width": width, "height": 800})
    search(page, run_of(tmp_path, 40))
    held = []
    page.route("**/v1/sightings", lambda request: held.append(request), times=1)
    page.click("#see-one")
    until(page, lambda: held)
    page.evaluate("new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn)))")
    held[0].continue_()
    expect(page.locator("#download-sightings")).to_be_visible()
    page.evaluate("new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn)))")
    demand(lambda: page.locator("#sightings h2").bounding_box()["y"], lambda top: 0 <= top < 800)


@pytest.mark.parametrize("button", ["#download-table", case("PG3", "#download-plot"), case("PG3", "#download-variants")])
def test_a_download_names_the_missing_lab(page, demand, blocked_token, tmp_path, button):
    page.fill("#token", blocked_token)
    search(page, file_of(tmp_path, spectrum_of(FIRST, "query"), ions_of("LVNELTDFAK")), "Partial")
    if button == "#download-variants":
        (fasta := tmp_path / "proteins.fasta").write_text(f">albumin\nMK{FIRST}\n")
        page.set_input_files("#variants-fasta", fasta)
        expect(page.locator("#variants tbody")).to_contain_text(FIRST)
    text = Path(download(page, button).path()).read_text()
    demand(lambda: "lab-0002" in text)


@pytest.mark.parametrize("spectrum", [ions_of("WWHHDDEEK"), case("PG4", UNIDENTIFIED)], ids=["nowhere", "unidentified"])
def test_the_page_does_not_deny_a_spectrum_that_a_lab_holds(page, demand, tmp_path, spectrum):
    search(page, file_of(tmp_path, spectrum))
    see(page, "#see-one")
    is_held = spectrum is UNIDENTIFIED
    expect(page.locator("#sightings")).to_contain_text(f"It was seen at {int(is_held)} lab")
    demand(page.locator("#source").inner_text, lambda words: not (is_held and "No covered lab holds a similar spectrum" in words))


def give_a_word_as_isotopes(page):
    choose(page, isotope_errors="many")
    page.locator("#use-settings").dispatch_event("click")


def give_ppm_as_mz(page):
    choose(page, fragment=20)
    page.locator("#use-settings").dispatch_event("click")


def repeat_while_searches_fail(page):
    def fail_batches(request):
        is_batch = b'"mz":[]' not in request.request.post_data_buffer
        return request.fulfill(status=400, json={"error": "the search failed"}) if is_batch else request.continue_()

    page.route("**/v1/search", fail_batches)
    page.locator("#use-settings").dispatch_event("click")


def paste_without_a_precursor(page):
    page.click("#paste summary")
    page.fill("#paste-form [name=peaks]", "175.119 1200\n218.150 5400")
    page.click("#paste-form button")


@pytest.mark.parametrize("mistake", [
    give_a_word_as_isotopes, case("PG5", give_ppm_as_mz), case("PG5", repeat_while_searches_fail), case("PG5", paste_without_a_precursor),
])
def test_a_mistake_leaves_the_finished_result(page, demand, queries, mistake):
    search(page, queries)
    mistake(page)
    expect(page.locator("#error")).to_be_visible()
    demand(page.locator("#result").is_visible)


@pytest.mark.parametrize("part", ["#result", case("PG6", "#sightings")])
def test_an_answer_outlasts_a_reload(page, demand, queries, part):
    search(page, queries)
    see(page)
    reload_saved(page)
    expect(page.locator("#status")).to_have_text(COMPLETE)
    demand(page.locator(part).is_visible)


@pytest.mark.parametrize("has_outage", [False, case("PG6", True)])
def test_the_sightings_so_far_outlast_an_outage(page, demand, tmp_path, has_outage):
    search(page, run_of(tmp_path, 250))
    asked = []

    def serve_once(request):
        asked.append(request)
        return request.abort() if has_outage and len(asked) > 1 else request.continue_()

    page.route("**/v1/sightings", serve_once)
    page.click("#see-all")
    until(page, lambda: len(asked) > 1)
    expect(page.locator("#sightings")).not_to_contain_text("Asking every lab")
    demand(page.locator("#sightings").inner_text, lambda words: "lab-0000" in words)


@pytest.mark.parametrize("question", ["#lookup button", "#see-one"])
@pytest.mark.parametrize("is_raised_later", [False, case("PG7", True)])
def test_a_raised_deadline_holds_for_the_next_question(page, demand, queries, question, is_raised_later):
    def raise_deadline():
        page.click("#settings summary")
        page.fill("#options [name=deadline_ms]", str(2 * PATIENT))

    is_raised_later or raise_deadline()
    search(page, queries)
    is_raised_later and raise_deadline()
    page.locator("#hits tbody tr").first.click()
    with page.expect_request(re.compile("/v1/(peptides|sightings)")) as asked:
        page.click(question)
    deadline = re.search(r"deadline_ms\D+(\d+)", asked.value.url + (asked.value.post_data or ""))
    demand(lambda: int(deadline[1]), lambda sent: sent > PATIENT)


@open_bug("PG8")
def test_one_spectrums_sightings_are_not_saved_under_the_name_of_all(page, demand, queries):
    search(page, queries)
    see(page)
    of_all = download(page, "#download-sightings").suggested_filename
    page.click("#see-one")
    expect(page.locator("#sightings")).to_contain_text("It was seen at")
    of_one = download(page, "#download-sightings").suggested_filename
    demand(lambda: of_one, lambda name: name != of_all)


@open_bug("PG9")
def test_the_focus_follows_the_sightings(page, demand, queries):
    search(page, queries)
    page.press("#see-one", "Enter")
    expect(page.locator("#download-sightings")).to_be_visible()
    demand(lambda: page.locator("#sightings").evaluate("card => card.contains(document.activeElement)"))


@open_bug("PG10")
def test_sightings_say_whom_to_ask_at_a_lab_that_declines(page, demand, mesh, queries):
    search(page, queries)
    mesh.run("policy", "sightings", "off", "--lab", "lab-0002")
    try:
        contact = re.search(r"For lab-0002, ask (\S+\w)", mesh.run("seen", queries).stderr)[1]
        see(page)
    finally:
        mesh.run("policy", "sightings", "everyone", "--lab", "lab-0002")
    expect(page.locator("#sightings")).to_contain_text("lab-0002 (declined)")
    demand(page.locator("#sightings").inner_text, lambda words: contact in words)


@pytest.mark.parametrize("card", ["#source", case("PG10", "#sightings")])
def test_a_filter_that_keeps_nothing_may_be_misspelt(page, demand, queries, card):
    page.fill("[name=where]", "organism=humna")
    search(page, queries)
    see(page)
    expect(page.locator("#sightings")).to_contain_text("0 of 3 spectra were seen")
    demand(page.locator(card).inner_text, lambda words: "spel" in words)


def reload_saved(page):
    """The page keeps the file just after it shows the result."""
    until(page, lambda: page.evaluate("async () => Boolean(await caches.match('file'))"))
    page.reload()


@pytest.mark.parametrize("is_during_restore", [False, case("PG11", True)])
def test_another_token_searches_nothing_unasked(page, demand, queries, blocked_token, is_during_restore):
    search(page, queries)
    # This stands in for a large file: the worker that reads it gets it only when the test says so.
    page.add_init_script("""
        const [post, gate] = [Worker.prototype.postMessage, new Promise((open) => (window.readOn = open))];
        Worker.prototype.postMessage = function (...given) {
          window.isReading = true;
          gate.then(() => post.apply(this, given));
        };""")
    reload_saved(page)
    until(page, lambda: page.evaluate("window.isReading"))
    if not is_during_restore:
        page.evaluate("readOn()")
        expect(page.locator("#status")).to_have_text(COMPLETE)
    searches = []
    page.on("request", lambda request: blocked_token in request.headers.get("authorization", "") and searches.append(request.url))
    page.fill("#token", blocked_token)
    page.evaluate("readOn()")
    # Nothing shows that a search will never come, so a restore gets as long as a busy machine may need.
    give_up = time.monotonic() + (60 if is_during_restore else 2)
    until(page, lambda: searches or time.monotonic() > give_up)
    demand(lambda: searches, lambda sent: not sent)


@pytest.mark.parametrize("is_copy", [False, case("PG12", True)])
def test_another_tab_leaves_the_saved_result(page, demand, mesh, queries, tmp_path, is_copy):
    search(page, queries)
    reload_saved(page)
    expect(page.locator("#status")).to_have_text(COMPLETE)
    with page.context.expect_page() as opened:
        page.evaluate("([url, features]) => void open(url, '_blank', features)", [f"{mesh.url}/#token={mesh.token}", "" if is_copy else "noopener"])
    other = opened.value
    other.wait_for_load_state()
    if is_copy:
        expect(other.locator("#download-table")).to_be_visible()
    choose(other, deadline_ms=PATIENT)
    other.set_input_files("#file", file_of(tmp_path, UNIDENTIFIED))
    expect(other.locator("#progress")).to_have_text("1 of 1 searched")
    until(other, lambda: other.evaluate("async () => (await caches.keys()).includes(JSON.parse(sessionStorage['unfinished-run']).cache)"))
    page.reload()
    until(page, lambda: page.locator("#result").is_visible() or "again" in page.locator("#notice").text_content())
    demand(page.locator("#notice").text_content, lambda words: "again" not in words)


@open_bug("PG13")
@pytest.mark.parametrize(("content", "is_right"), [
    (b"", lambda words: re.search(r"(?i)choose|copy|convert|export|check", words)),
    (gzip.compress(mgf_entry(UNIDENTIFIED).encode() * 50)[:-20], lambda words: words.count("it again") == 1),
], ids=["empty", "cut"])
def test_an_unreadable_file_gets_one_piece_of_advice(page, demand, tmp_path, content, is_right):
    (file := tmp_path / ("run.mgf.gz" if content else "run.mgf")).write_bytes(content)
    page.set_input_files("#file", file)
    expect(page.locator("#error")).to_contain_text(file.name)
    demand(page.locator("#error").inner_text, is_right)


@open_bug("PG13")
def test_a_peptide_in_small_letters_is_looked_up_or_told_to_be_in_capitals(page, demand):
    page.click("#find summary")
    page.fill("#lookup-form [name=typed]", FIRST.lower())
    page.click("#lookup-form button >> nth=0")
    expect(page.locator("#found")).to_contain_text(re.compile("ProForma|capital|upper|lab-0000"))
    demand(page.locator("#found").inner_text, lambda words: re.search("capital|upper|lab-0000", words))


@pytest.mark.parametrize("is_during_load", [False, case("JN34", True)])
def test_the_page_says_that_its_gateway_has_gone(page, demand, is_during_load):
    if is_during_load:
        page.route("**/web/run.js", lambda request: request.abort())
        page.reload()
    page.route("**/*", lambda request: request.abort())
    page.click("#example")
    demand(page.get_by_role("alert").first.is_visible)
