"""No output calls a run complete, or even, that was not. The gateway's answers are altered to stage that."""

import dataclasses
import http.server
import threading
import urllib.request
import warnings

import pandas
import pytest
from conftest import PATIENT, mgf_entry, spectrum_of
from playwright.sync_api import expect

import spectramesh
from spectramesh.gateways import Gateways

SPECTRUM = spectrum_of("LVNELTEFAK", "query")


def retire_the_first_deposit(answer):
    answer["coverage"]["retired"] = {"lab-0000": [1]}


def add_a_deposit(answer):
    answer["coverage"]["covered"]["lab-0000"] += 1


def restore_the_directory(answer):
    answer["coverage"]["era"] = "restored"


def lose_the_directory(answer):
    answer["status"], answer["coverage"]["stale_members"] = "partial", True


@pytest.fixture
def identify(mesh, monkeypatch):
    """Identifies two batches, and has `change` alter the answer to the second."""

    def with_change(change):
        run = Gateways.run

        def altered(*arguments):
            first, second = run(*arguments)
            change(second)
            return first, second

        monkeypatch.setattr(Gateways, "run", altered)
        return spectramesh.Client(mesh.url, mesh.token, parallel=1).identify([SPECTRUM] * 101, deadline_ms=PATIENT)

    return with_change


@pytest.mark.parametrize(
    "change, retired", [(add_a_deposit, {}), (restore_the_directory, {}), (retire_the_first_deposit, {"lab-0000": [1]})]
)
def test_a_change_during_a_run_is_marked_and_warned_of(identify, change, retired):
    with pytest.warns(UserWarning, match="uneven"):
        found = identify(change)
    assert found.coverage.uneven and found.coverage.retired_meanwhile == retired
    assert found.to_pandas().uneven_coverage.all() and found.answer.to_pandas().uneven_coverage.all()
    assert not found[0].coverage.uneven


def test_a_retirement_during_a_run_is_named_though_the_answer_omits_the_list(identify, monkeypatch):
    def omit_the_list(answer):
        answer["coverage"]["retired_omitted"] = {"lab-0000": {"count": 1, "version": "unknown"}}

    with pytest.warns(UserWarning, match="uneven"):
        assert identify(omit_the_list).coverage.retired_omitted["lab-0000"]["count"] == 1
    monkeypatch.undo()
    monkeypatch.setattr(Gateways, "get", lambda *_: {"retired": [999, 1]})
    with pytest.warns(UserWarning, match="uneven"):
        assert identify(omit_the_list).coverage.retired_meanwhile == {"lab-0000": [1]}


def test_the_counts_of_another_era_are_not_trusted(mesh):
    client = spectramesh.Client(mesh.url, mesh.token)
    now = client.search([SPECTRUM], deadline_ms=PATIENT)
    assert now[0].hits and not client.search([SPECTRUM], after=now, deadline_ms=PATIENT)[0].hits
    old = dataclasses.replace(now, coverage=dataclasses.replace(now.coverage, era="before a restore"))
    with pytest.warns(UserWarning, match="all deposits are searched"):
        assert client.search([SPECTRUM], after=old, deadline_ms=PATIENT)[0].hits == now[0].hits
    with pytest.warns(UserWarning, match="the hits may differ"):
        client.search([SPECTRUM], as_of=old)


def test_the_counts_of_another_era_hold_if_a_gateway_says_so(mesh, request):
    class Vouching(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body, headers = self.rfile.read(int(self.headers["Content-Length"])), {**self.headers, "accept-encoding": "identity"}
            if self.path == "/v1/renumbered":
                answer = b'{"labs": []}'
            else:
                with urllib.request.urlopen(urllib.request.Request(mesh.url + self.path, body, headers)) as response:
                    answer = response.read()
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + answer)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Vouching)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    request.addfinalizer(server.shutdown)
    client = spectramesh.Client(f"http://127.0.0.1:{server.server_port}", mesh.token)
    now = client.search([SPECTRUM], deadline_ms=PATIENT)
    old = dataclasses.replace(now, coverage=dataclasses.replace(now.coverage, era="before a restart"))
    with warnings.catch_warnings():
        warnings.simplefilter("error", UserWarning)
        assert now[0].hits and not client.search([SPECTRUM], after=old, deadline_ms=PATIENT)[0].hits
        assert client.search([SPECTRUM], as_of=old)[0].hits == now[0].hits


def test_every_row_shows_that_a_member_may_be_unlisted(identify):
    with pytest.warns(spectramesh.PartialAnswerWarning, match="directory"):
        frame = identify(lose_the_directory).to_pandas()
    assert list(zip(frame.status, frame.stale_members)) == [("complete", False)] * 100 + [("partial", True)]
    assert not frame.uneven_coverage.any()


def test_the_page_and_its_table_show_partial_and_uneven_coverage(mesh, browser, tmp_path):
    (tmp_path / "run.mgf").write_text("".join(mgf_entry(SPECTRUM, TITLE=n) for n in range(101)))

    def altered(route):
        answer = route.fetch().json()
        if answer["results"][0]["id"] == "100":
            add_a_deposit(answer)
            lose_the_directory(answer)
        route.fulfill(json=answer)

    page = browser.new_page(viewport={"width": 1440, "height": 900})
    page.route("**/v1/search", altered)
    page.goto(f"{mesh.url}/#token={mesh.token}")
    page.locator("[name=deadline_ms]").evaluate(f"field => field.value = {PATIENT}")
    page.set_input_files("#file", tmp_path / "run.mgf")
    words = "101 of 101 searched, with partial coverage, not all against the same deposits"
    expect(page.locator("#progress")).to_have_text(words, timeout=4 * PATIENT)
    with page.expect_download() as table:
        page.click("#download-matches")
    saved = pandas.read_csv(table.value.path(), sep="\t").set_index("id")
    assert list(saved.index[saved.stale_members]) == list(saved.index[saved.status == "partial"]) == [100]
    assert saved.uneven_coverage.all()
    page.close()
