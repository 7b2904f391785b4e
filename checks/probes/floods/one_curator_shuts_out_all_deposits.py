"""limits.md promises that "no single client can stop a gateway, a lab or the registrar for the others", and its list of what is not
covered has no such case; journal/one-client.md admits it. One curator's 32 uploads that trickle at 10 KB/s hold all of a node's places,
for as long as 64 GiB take, and another curator's deposits all get 503."""
import re, socket, subprocess, sys, threading, time

from urllib.parse import urlsplit
from checks.harness.client import call
from checks.harness.machine import BINARY
from checks.harness.nodes import setting, until_healthy
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

with staged("--labs", 1) as mesh:
    node, lab = mesh.nodes("lab")[0], mesh.layout["labs"][0]
    token, its_hash = re.findall(r"^  (\S+)$", subprocess.run([BINARY, "token"], capture_output=True, text=True).stdout, re.M)
    reconfigure(mesh, node, curator_token_hashes=[*setting(node, "curator_token_hashes"), its_hash])
    until_healthy(node)
    deposit = lambda peptide: call(lab["deposit_url"] + "/v1/deposits?name=own.mgf", token, entry(peptide))[0]
    until("control: the second curator can deposit", lambda: deposit("PEPTIDEWWK") in (200, 201))

    head = f"POST /v1/deposits?name=big.mgf HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {lab['token']}\r\nContent-Length: 1000000000\r\n\r\n"
    end = time.monotonic() + 32

    def trickle():
        """An upload that is cut or refused begins again."""
        while time.monotonic() < end:
            try:
                with socket.create_connection((urlsplit(lab["deposit_url"]).hostname, urlsplit(lab["deposit_url"]).port)) as link:
                    link.sendall(head.encode())
                    while time.monotonic() < end:
                        link.sendall(b"\n" * 2500)
                        time.sleep(0.25)
            except OSError:
                time.sleep(0.05)

    for _ in range(32):
        threading.Thread(target=trickle, daemon=True).start()
    time.sleep(1)
    statuses = []
    while time.monotonic() < end - 2:
        statuses.append(deposit("LVNELTEFAK"))
        time.sleep(1)
    print("the second curator's tries, one a second:", statuses)
sys.exit(sum(status in (200, 201) for status in statuses) < 0.8 * len(statuses))
