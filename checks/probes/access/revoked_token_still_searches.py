"""operating.md: `revoke-researcher` "takes effect within 10 s, and open connections are cut".
A gateway checks the token only when a request's head comes. A request whose body is held back is searched up to a minute after the
revocation, with the researcher's groups, and finds what was deposited since."""
import json, socket, sys, time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import until

PADDING, SECONDS = b" " * 16384, (11, 30)
with staged("--labs", 1) as mesh:
    url = urlsplit(mesh.layout["gateways"][0])
    body = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}], "deadline_ms": 60000}).encode()
    links = [socket.create_connection((url.hostname, url.port), timeout=20) for _ in SECONDS]
    for held, seconds in zip(links, SECONDS):
        held.sendall(f"POST /v1/search HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {mesh.token(0)}\r\nContent-Type: application/json\r\n"
                     f"Connection: close\r\nContent-Length: {len(body) + seconds * len(PADDING)}\r\n\r\n".encode())
    time.sleep(0.5)
    until("the token is revoked", lambda: mesh.run("admin", "revoke-researcher", mesh.layout["researchers"][0]["name"]).returncode == 0)
    until("a new request is refused", lambda: mesh.search([{"precursor_mz": 500, **PEAKS}])[0] == 401, 10)
    until("a deposit is saved after the revocation", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201, 5)

    def finds_it(held, seconds):
        reply = b""
        try:
            for _ in range(seconds):
                held.sendall(PADDING), time.sleep(1)
            held.sendall(body)
            while piece := held.recv(65536):
                reply += piece
        except OSError as error:
            print("the connection was cut:", error)
        print(f"over {seconds} s after the revocation:", reply.split(b"\r\n")[0].decode(), reply.partition(b"\r\n\r\n")[2].decode())
        return b"PEPTIDEWWK" in reply

    with ThreadPoolExecutor(len(SECONDS)) as pool:
        found = list(pool.map(finds_it, links, SECONDS))
sys.exit(any(found))
