"""None of our clients hands on an answer that is late or cut short, and each asks again with less time.

`audit.late_answers` counts how often that happens by chance. Here a proxy stages it, until just after the deadline.
It either holds a whole answer back, or passes on only half of it, as a gateway does at the deadline with an answer
that is too large for its socket. Stopping the gateway would stage that only where `net.core.wmem_max` is small.
"""

import gzip
import http.client
import http.server
import json
import threading
import time
from urllib.parse import urlsplit

import pytest
from conftest import PEPTIDES, mgf_entry, spectrum_of
from playwright.sync_api import expect

import spectramesh

DEADLINE_MS = 2000
LATE_BY_MS = 5
#: The proxy writes this over every lab's name in the late answer's hits.
STAIN = b'"lab":"old-'


class Proxy(http.server.BaseHTTPRequestHandler):
    def relay(self):
        began, server = time.monotonic(), self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        del self.headers["Accept-Encoding"]
        gateway = http.client.HTTPConnection(server.gateway)
        gateway.request(self.command, self.path, body, dict(self.headers))
        response = gateway.getresponse()
        is_late = self.command == "POST" and response.status == 200 and not server.late_answers
        due = began + (DEADLINE_MS + LATE_BY_MS) / 1000
        answer = response.read()
        if is_late and server.cuts:
            answer = answer[: len(answer) // 2]
        if is_late:
            answer = answer.replace(b'"lab":"lab-', STAIN)
            server.late_answers.append((answer, len(answer) < int(response.getheader("Content-Length"))))
            time.sleep(max(0, due - time.monotonic()))
        elif self.command == "POST" and server.late_answers:
            body = gzip.decompress(body) if self.headers["Content-Encoding"] else body
            server.later_deadlines.append(json.loads(body).get("deadline_ms"))
        self.send_response_only(response.status)
        for header in response.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_POST = relay


@pytest.fixture(params=["answer held back", "answer cut short"])
def proxy(mesh, request):
    """Its address. Fails its test unless exactly one answer with hits was made late."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        server.gateway, server.late_answers = urlsplit(mesh.url).netloc, []
        server.cuts, server.later_deadlines = request.param == "answer cut short", []
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()
    assert [(STAIN in answer, is_cut) for answer, is_cut in server.late_answers] == [(True, server.cuts)]
    assert server.later_deadlines[0] < DEADLINE_MS


@pytest.fixture
def batch(tmp_path):
    """With 100 hits each, these make an answer of 1.4 MB."""
    path = tmp_path / "batch.mgf"
    path.write_text("".join(mgf_entry(spectrum_of(next(iter(PEPTIDES)), seed), TITLE=seed) for seed in range(100)))
    return path


def test_the_command_line_asks_again(mesh, proxy, batch):
    options = ["--url", proxy, "--token", mesh.token, "-k", 100, "--precursor-da", 50, "--deadline-ms", DEADLINE_MS]
    found = json.loads(mesh.run_alone("search", batch, *options, "--json").stdout.splitlines()[-1])
    assert {hit["lab"][:4] for result in found["results"] for hit in result["hits"]} == {"lab-"}


def test_the_python_client_asks_again(mesh, proxy, batch):
    answer = spectramesh.Client(proxy, mesh.token).search(batch, k=100, precursor_da=50, deadline_ms=DEADLINE_MS)
    assert {hit.lab[:4] for result in answer.results for hit in result.hits} == {"lab-"}


def test_the_web_page_asks_again(mesh, proxy, batch, browser):
    with browser.new_page() as page:
        page.goto(f"{proxy}/#token={mesh.token}")
        for name, value in {"k": 100, "precursor": 50, "precursor_unit": "da", "deadline_ms": DEADLINE_MS}.items():
            page.locator(f"#options [name={name}]").evaluate(f"field => field.value = '{value}'")
        page.set_input_files("input[type=file]", batch)
        expect(page.locator("#hits tbody tr").first).to_contain_text("lab-", timeout=60_000)
        assert "old-" not in page.locator("#hits").inner_text()
