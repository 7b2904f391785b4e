"""The commands, the package and the page claim only what was asked and answered, and text stays text."""

import enum
import http.server
import json
import pickle
import socket
import subprocess
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor

import pytest
import spectramesh
import test_web_runs
from conftest import BINARY, PATIENT, eventually, mgf_entry, running, spectrum_of
from playwright.sync_api import expect
from test_web_help import PLAIN, saved_verdicts, search
from test_web_runs import choose, interrupted, rows_of, run_of, saved

page = test_web_runs.page


@pytest.mark.parametrize("writer", ["the page", "the commands"])
def test_a_title_is_no_formula_in_a_table(page, mesh, tmp_path, writer):
    (run := tmp_path / "run.mgf").write_text("".join(mgf_entry(spectrum_of(PLAIN, sign), TITLE=f"{sign}SUM(1+1)") for sign in "=+-@"))
    if writer == "the page":
        search(page, run)
        tables = [saved(page)[1], saved_verdicts(page)]
    else:
        mesh.run("search", run, "-o", tmp_path / "hits.tsv", "--deadline-ms", PATIENT)
        mesh.run("identify", run, "-o", tmp_path / "out", "--deadline-ms", PATIENT)
        tables = [rows_of(tmp_path / "hits.tsv"), rows_of(tmp_path / "out/psms.tsv")]
    assert [len({row["id"] for row in rows}) for rows in tables] == [4, 4]
    assert not {row["id"] for rows in tables for row in rows if row["id"][0] in "=+-@"}


def test_a_protein_without_its_header_is_not_said_to_be_at_no_lab(page):
    def look_up(text):
        page.fill("#lookup-form [name=typed]", text)
        page.get_by_role("button", name="Look up").click()
        expect(page.locator("#found")).not_to_contain_text("Asking every lab")
        return page.inner_text("#found")

    protein = f"MK{PLAIN}" + "GDEAQSWGILR" * 33
    page.click("#find summary")
    assert "lab-0000" in look_up(f">P1\n{protein}")
    said = look_up(protein)
    assert "lab-0000" in said or "FASTA" in said, said[-200:]


def test_a_resumed_run_has_no_hit_of_a_deposit_that_was_withdrawn_meanwhile(browser, queries, tmp_path):
    (library := tmp_path / "library.mgf").write_text(mgf_entry(spectrum_of(PLAIN, "library"), SEQ=PLAIN))
    with running(tmp_path / "mesh", "--labs", "1", "--spectra-per-lab", "0") as mesh, browser.new_page() as page:
        mesh.await_deposit(queries, "lab-0000", number := mesh.json("deposit", library, "--lab", "lab-0000")["deposit"])
        page.goto(f"{mesh.url}/#token={mesh.token}")
        page.set_default_timeout(120_000)
        choose(page, deadline_ms=PATIENT)
        interrupted(page, run := run_of(tmp_path, 350))
        mesh.run("withdraw", number, "--yes", "--lab", "lab-0000")
        eventually(lambda: mesh.json("search", queries, "--deadline-ms", PATIENT)["coverage"].get("retired"), "the withdrawal holds")
        search(page, run)
        rows = saved(page)[1]
    assert len({row["id"] for row in rows}) == 350
    assert sum(row["deposit"] == str(number) for row in rows) == 0


def test_a_guarded_title_leads_back_to_its_spectrum(mesh, tmp_path):
    titles = ["=1+1", "-5", "rep 1, -80 C"]
    (run := tmp_path / "run.mgf").write_text("".join(mgf_entry(spectrum_of(PLAIN, title), TITLE=title) for title in titles))
    mesh.run("identify", run, "-o", tmp_path / "out", "--deadline-ms", PATIENT)
    assert [row["id"] for row in rows_of(tmp_path / "out/psms.tsv")] == ["'=1+1", "'-5", "rep 1,' -80 C"]
    with running(tmp_path / "mesh", "--labs", "1", "--spectra-per-lab", "0") as other:
        receipt = other.json("deposit", run, "--identifications", tmp_path / "out/psms.tsv", "--max-q", 1, "--lab", "lab-0000")
    assert receipt["spectra"] == 3


def test_an_mztabs_settings_and_location_read_back(mesh, tmp_path):
    (run := tmp_path / "cells,-IFN.mgf").write_text(mgf_entry(spectrum_of(PLAIN, "one")))
    for command, output in ("search", "hits.mztab"), ("identify", "out"):
        mesh.run(command, run, "--isotope-errors=0,-1", "-o", tmp_path / output, "--deadline-ms", PATIENT)
    searched, identified = [path.read_text() for path in sorted(tmp_path.rglob("*.mz[tT]ab"))]
    for text in searched, identified:
        assert "isotope_errors = [0,-1]\n" in text
        assert "/cells,-IFN.mgf\n" in text
    files = identified.split("\tfiles = ")[1].splitlines()[0]
    assert json.loads(files) == [str(run)]
    assert ",-" not in files


def test_a_long_sequence_is_not_just_said_to_be_at_no_lab(mesh):
    protein = f"MK{PLAIN}" + "GDEAQSWGILR" * 5
    assert "FASTA" in mesh.run("lookup", protein, "--deadline-ms", PATIENT, status=1).stderr
    with pytest.warns(UserWarning, match="FASTA"):
        spectramesh.Client.from_mesh(mesh.folder).lookup(protein, deadline_ms=PATIENT)


def test_the_page_names_a_missing_lab_before_it_blames_a_spelling(page, mesh):
    page.click("#find summary")
    page.fill("#lookup-form [name=typed]", "LVNELT[HillProbe]EFAK")
    with mesh.guarded("lab-0003", "block"):
        page.get_by_role("button", name="Look up").click()
        expect(page.locator("#found .warning")).to_be_visible()
    assert "lab-0003" in page.inner_text("#found")


def test_the_page_refuses_two_conditions_without_a_semicolon(page, queries):
    page.fill("[name=where]", "organism=human tissue=kidney")
    page.set_input_files("#file", queries)
    expect(page.locator("#error:visible, #download-matches:visible").first).to_be_visible()
    assert "semicolon" in page.inner_text("#error") and "wider tolerance" not in page.inner_text("main")


def test_the_printed_summary_has_the_options(mesh, queries, tmp_path):
    summary = mesh.json("search", queries, "--where", "organism=human", "-o", tmp_path / "hits.tsv", "--deadline-ms", PATIENT)
    assert summary["options"]["where"] == {"organism": ["human"]}


def test_as_of_warns_of_other_options_and_only_of_those(mesh, queries):
    client = spectramesh.Client.from_mesh(mesh.folder)
    earlier = client.search(queries, deadline_ms=PATIENT)
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        client.search(queries, as_of=earlier)
    with pytest.warns(UserWarning, match="the options are not those"):
        client.search(queries, as_of=earlier, where={"organism": "human"})


def test_a_rejection_can_be_pickled():
    copy = pickle.loads(pickle.dumps(spectramesh.Rejected(401, "no such token")))
    assert (copy.status, str(copy)) == (401, "no such token (HTTP 401)")


def test_follow_once_fails_if_it_is_stopped(queries, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        silent.settimeout(60)
        to = ["--url", f"http://127.0.0.1:{silent.getsockname()[1]}", "--token", "any"]
        follow = subprocess.Popen([BINARY, "follow", queries, "--once", "--state", tmp_path / "state.json", *to])
        with silent.accept()[0]:
            follow.terminate()
            assert follow.wait(60) == 3


def test_connections_that_have_gone_silent_are_given_up():
    connections, all_are_open = [], threading.Event()
    answer = json.dumps({"status": "complete", "coverage": {"covered": {"hill": 1}, "missing": {}}, "peptide": PLAIN, "labs": []}).encode()

    class AnswersOnce(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            if self in connections:
                return
            connections.append(self)
            if len(connections) >= 8:
                all_are_open.set()
            all_are_open.wait(60)
            self.send_response(200)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), AnswersOnce) as server, ThreadPoolExecutor(8) as threads:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = spectramesh.Client(f"http://127.0.0.1:{server.server_port}", "any", patience=15)
        try:
            list(threads.map(lambda _: client.lookup(PLAIN, deadline_ms=PATIENT), range(8)))
            assert client.lookup(PLAIN).coverage.complete
        finally:
            server.shutdown()


@pytest.mark.parametrize("value", [None, ["human", None], float("nan"), b"human", True])
def test_a_filter_by_something_that_is_no_text_is_refused(mesh, queries, value):
    with pytest.raises(TypeError, match="organism"):
        spectramesh.Client(mesh.url, mesh.token).search(queries, where={"organism": value})


def test_as_of_a_search_that_covered_no_lab_is_refused(mesh, queries):
    with pytest.raises(ValueError, match="covered no lab"):
        spectramesh.Client(mesh.url, mesh.token).search(queries, as_of={})


def test_a_filter_by_a_member_of_an_enum_searches_for_its_text(mesh, queries):
    human = enum.Enum("Organism", {"HUMAN": "human"}, type=str).HUMAN
    answer = spectramesh.Client(mesh.url, mesh.token).search(queries, where={"organism": human})
    assert answer.options["where"] == {"organism": ["human"]}
