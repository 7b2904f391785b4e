"""The command, the package and the page, while the mesh changes in the middle of a run."""

import contextlib
import gzip
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import spectramesh
from conftest import PATIENT, eventually, mgf_entry, running, spectrum_of
from playwright.sync_api import expect
from test_web_help import MODIFIED, PLAIN, search
from test_web_runs import choose, interrupted, rows_of, run_of, saved

HALF = 200
LONGEST_DEADLINE = 60_000


def deposit(mesh, queries, lab, peptide, *flags, seed="library"):
    (library := mesh.folder.parent / f"{seed}.mgf").write_text(mgf_entry(spectrum_of(peptide, seed), SEQ=peptide))
    mesh.await_deposit(queries, lab, mesh.json("deposit", library, "--lab", lab, *flags)["deposit"])


def open_page(page, url, mesh, deadline_ms=PATIENT):
    page.goto(f"{url}/#token={mesh.token}")
    page.set_default_timeout(120_000)
    choose(page, deadline_ms=deadline_ms)


@contextlib.contextmanager
def holding_the_second_half(mesh, may_go_on):
    """A proxy for the first gateway. It gives its address, and the numbers of the spectra that have been answered."""
    answered = set()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            text = gzip.decompress(body) if "Content-Encoding" in self.headers else body
            numbers = set(map(int, re.findall(rb'scan\\" (\d+)', text)))
            if max(numbers, default=0) >= HALF:
                may_go_on.wait()
            with contextlib.closing(http.client.HTTPConnection(mesh.url.removeprefix("http://"))) as gateway:
                gateway.request(self.command, self.path, body, dict(self.headers))
                reply = gateway.getresponse()
                self.send_response_only(reply.status)
                for header in reply.getheaders():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(reply.read())
            answered.update(numbers if reply.status == 200 else ())

        do_POST = do_GET

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 64

    with Server(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", answered
        finally:
            server.shutdown()


def kill(node):
    def has_ended():
        with contextlib.suppress(OSError):
            status = Path(f"/proc/{node['pid']}/status").read_text()
            return "zombie" in status and "Threads:\t1\n" in status
        return True

    os.kill(node["pid"], signal.SIGKILL)
    eventually(has_ended, "the node has ended")


def restart_directory(mesh, cleanup, meanwhile):
    """`meanwhile` gets each replica's folder, and that of its backup."""
    replicas = [node for node in mesh.manifest["nodes"] if node["role"] == "directory"]
    for node in replicas:
        kill(node)
    for node in replicas:
        meanwhile(node["data_dir"], mesh.folder.parent / node["name"])
        process = cleanup.enter_context(subprocess.Popen(node["argv"]))
        cleanup.callback(process.kill)
        node["pid"] = process.pid


def restore(folder, backup):
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


def await_coverage(mesh, is_awaited):
    def look():
        status, answer = mesh.get(f"/v1/peptides?peptide={PLAIN}")
        return status == 200 and not answer["coverage"].get("stale_members") and is_awaited(answer["coverage"]) and answer["coverage"]

    return eventually(look, "the gateway has the awaited coverage")


def await_next_era(mesh, era):
    """An era's name has dashes until all labs have confirmed it."""
    return await_coverage(mesh, lambda now: now["era"] != era and "-" not in now["era"] and not now["missing"])["era"]


@pytest.mark.filterwarnings("ignore::spectramesh.PartialAnswerWarning")
def test_all_clients_tell_the_same_truth_about_a_withdrawal_a_restore_and_a_missing_lab(browser, queries, tmp_path):
    run, may_go_on = run_of(tmp_path, 2 * HALF), threading.Event()
    with running(tmp_path / "mesh", "--labs", "3") as mesh, browser.new_page() as page, contextlib.ExitStack() as cleanup:
        for lab, peptide in ("lab-0000", PLAIN), ("lab-0001", PLAIN), ("lab-0002", MODIFIED):
            deposit(mesh, queries, lab, peptide)
        era = await_next_era(mesh, None)
        restart_directory(mesh, cleanup, shutil.copytree)
        eras = [await_next_era(mesh, era)]

        urls, answered = zip(*(cleanup.enter_context(holding_the_second_half(mesh, may_go_on)) for _ in range(3)))
        threads = cleanup.enter_context(ThreadPoolExecutor())
        cleanup.callback(may_go_on.set)
        flags = ["--url", urls[0], "--token", mesh.token, "--deadline-ms", LONGEST_DEADLINE, "--json"]
        command = threads.submit(mesh.run_alone, "search", run, "-o", tmp_path / "hits.tsv", *flags)
        package = threads.submit(spectramesh.Client(urls[1], mesh.token).search, run, deadline_ms=LONGEST_DEADLINE)
        open_page(page, urls[2], mesh, LONGEST_DEADLINE)
        page.set_input_files("#file", run)
        eventually(lambda: all(len(numbers) == HALF for numbers in answered), "each client has the first half")

        mesh.run("withdraw", 1, "--yes", "--lab", "lab-0000")
        restart_directory(mesh, cleanup, restore)
        eras.append(await_next_era(mesh, eras[0]))
        kill(next(node for node in mesh.manifest["nodes"] if node["name"] == "lab-0002"))
        await_coverage(mesh, lambda now: now["missing"] == {"lab-0002": "unreachable"})
        may_go_on.set()

        summary, answer = json.loads(command.result().stdout.splitlines()[-1]), package.result()
        tables = [rows_of(tmp_path / "hits.tsv"), saved(page)[1]]
        expect(page.locator("#progress")).to_contain_text("with partial coverage, not all against the same deposits")
        expect(page.locator("#lab-notes")).to_contain_text("lab-0002")

    # Every third precursor matches nothing. The first lab wins the tie with the second until it withdraws.
    holders = [["lab-0000", "lab-0002"], ["lab-0001", ""]]
    gaps = [("complete", ""), ("partial", "lab-0002")]
    expected = [(f'"scan" {n}', "" if n % 3 == 2 else holders[n // HALF][n % 2], *gaps[n // HALF]) for n in range(2 * HALF)]
    assert [(it.id, "".join(hit.lab for hit in it.hits), it.coverage.status, "".join(it.coverage.missing)) for it in answer.results] == expected
    for rows in tables:
        assert [(row["id"], row["lab"], row["status"], row["labs_missing"]) for row in rows] == expected
        assert [float(row["score"]) for row in rows if row["lab"]] == [hit.score for it in answer.results for hit in it.hits]
        first, *_, last = (json.loads(row["coverage"]) for row in rows if row["coverage"])
        assert ([first["era"], last["era"]], first.get("retired"), last["retired"]) == (eras, None, {"lab-0000": [1]})
    assert (summary["status"], summary["uneven_coverage"], summary["retired_meanwhile"]) == ("partial", True, ["lab-0000"])
    assert (answer.coverage.status, answer.coverage.uneven, answer.coverage.retired_meanwhile) == ("partial", True, {"lab-0000": [1]})
    assert summary["coverage"]["era"] == answer.coverage.era == ",".join(sorted(eras))


def test_a_resumed_run_searches_again_after_a_correction_but_not_after_a_new_deposit(browser, queries, tmp_path):
    run, lab = run_of(tmp_path, 350), ["--lab", "lab-0000"]
    identify = ["identify", run, "-o", tmp_path / "out", "--where", "origin=clinical", "--require-complete", "--deadline-ms", PATIENT]
    with running(tmp_path / "mesh", "--labs", "1", "--researchers", "3") as mesh, browser.new_page() as page:

        def resumed_after(change, researcher):
            """The deposits with matches for the command and for the page, and whether each has kept its earlier batches."""
            mesh.run("policy", "allow", researcher, *lab)
            mesh.run(*identify, "--researcher", researcher, status=3)
            mesh.run("policy", "trust", researcher, *lab)
            interrupted(page, run)
            change()
            said = mesh.run(*identify, "--researcher", researcher).stderr
            assert "could not say" not in said
            search(page, run)
            deposits = [{row["deposit"] for row in rows} - {""} for rows in (rows_of(tmp_path / "out/psms.tsv"), saved(page)[1])]
            return deposits, ["are searched again" not in said, "earlier" in page.inner_text("#progress")]

        def add():
            deposit(mesh, queries, "lab-0000", MODIFIED, "--origin", "clinical", seed="second")

        def correct():
            mesh.run("lab", "context", 1, "--origin", "synthetic", *lab)

        deposit(mesh, queries, "lab-0000", PLAIN, "--origin", "clinical")
        mesh.run("policy", "budget", 450, *lab)
        open_page(page, mesh.url, mesh)
        page.fill("[name=where]", "origin=clinical")
        assert resumed_after(add, "researcher-0001") == ([{"1", "2"}] * 2, [True] * 2)
        assert resumed_after(correct, "researcher-0002") == ([{"2"}] * 2, [False] * 2)
