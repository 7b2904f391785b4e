"""limits.md: "No single client can stop a gateway". GET /web/peptide.json needs no token, and expands ProForma's `<[tag]@A,A,...>` to 4,096
modifications on the threads that serve everything. A request of 1 KB takes seconds of such a thread, or leaves a reply of megabytes that
counts against nobody. GET /v1/peptides does the same for longer, outside the researcher's share of the threads."""
import socket, threading, time
from contextlib import suppress
from urllib.parse import quote, urlsplit

from checks.harness.nodes import resident_mb
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def everywhere(tag):
    return quote(f"<[{tag}]@{','.join('A' * 45)}>{'A' * 91}")


def searchable(mesh):
    until("a deposit is saved", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])


def send(mesh, path, token=None):
    """A request whose reply is never read."""
    url = urlsplit(mesh.layout["gateways"][0])
    with suppress(OSError):
        connection = socket.create_connection((url.hostname, url.port), timeout=1)
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        return connection


def answered_beside(mesh, path, token):
    """Of five honest searches, while another client asks for `path` four times a second."""
    stop, held = threading.Event(), []

    def ask():
        while not stop.wait(0.25):
            held.append(send(mesh, path, token))

    threading.Thread(target=ask, daemon=True).start()
    time.sleep(2)
    answered = sum(time.sleep(0.2) or bool(mesh.ask("PEPTIDEWWK")[0]) for _ in range(5))
    stop.set()
    return answered


def stall(route, tag, researcher):
    with staged("--labs", 1, "--researchers", 2) as mesh:
        searchable(mesh)
        token = None if researcher is None else mesh.token(researcher)
        until("searches are answered beside harmless requests", lambda: answered_beside(mesh, route + "PEPTIDEK", token) == 5, 10)
        answered = answered_beside(mesh, route + everywhere(tag), token)
        mesh.kill(mesh.nodes("gateway")[0])
        return answered < 4 and f"{answered} of 5 searches were answered beside four such requests a second"


def a_stranger_cannot_take_the_threads():
    return stall("/web/peptide.json?proforma=", "|".join([".111"] * 166), None)


def one_researcher_cannot_take_the_threads():
    return stall("/v1/peptides?peptide=", "|".join([".111"] * 780), 1)


def a_stranger_cannot_take_the_memory():
    with staged("--labs", 1) as mesh:
        gateway = mesh.nodes("gateway")[0]
        before = resident_mb(gateway)
        held = [time.sleep(0.02) or send(mesh, "/web/peptide.json?proforma=" + everywhere('"' * 830)) for _ in range(200)]
        time.sleep(10)
        grown = resident_mb(gateway) - before
        return grown > 384 and f"{len(held)} unread replies hold {grown} MB of the gateway, which takes 8,192 connections"


judge(a_stranger_cannot_take_the_threads, one_researcher_cannot_take_the_threads, a_stranger_cannot_take_the_memory)
