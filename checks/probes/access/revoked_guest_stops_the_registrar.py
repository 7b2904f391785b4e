"""limits.md: "No single client can stop a gateway, a lab or the registrar for the others".
The registrar lets revoked certificates connect, and queues their calls without bound behind the one lock for joins; a call outlives its
connection. So whoever stole an invitation, even after its revocation, keeps every lab from joining, long after they have stopped.
If that does no harm, the holder of an invitation that is not revoked does the same."""
import re, subprocess, sys, time
from contextlib import suppress

from checks.harness.machine import BINARY
from checks.harness.member import ENROLMENT, Link, blob, credentials
from checks.harness.ports import free_port
from checks.harness.scene import staged
from checks.harness.verdict import until

CONNECTIONS, CALLS = 20, 255
with staged("--labs", 1, "--wan", "global") as mesh:
    address = f"127.0.0.1:{free_port()}"
    registrar = subprocess.Popen([BINARY, "admin", "serve", "--listen", address, "--mesh", mesh.folder], stderr=subprocess.DEVNULL)
    mesh.started.append(registrar)
    for lab in ["stolen", "unrevoked", "first", "second", "third"]:
        until("a lab is invited", lambda: mesh.run("admin", "invite", lab, "--registrar", address, "--out", mesh.folder / lab).returncode == 0)
    join = lambda lab: subprocess.run([BINARY, "join", mesh.folder / lab, "--dir", mesh.folder / f"{lab}-node", "--no-start"], capture_output=True, text=True)
    until("a lab joins while nobody interferes", lambda: join("first").returncode == 0)

    until("the stolen invitation is revoked", lambda: mesh.run("admin", "revoke-certificate", "stolen").returncode == 0)
    time.sleep(10)

    for thief, honest in [("stolen", "second"), ("unrevoked", "third")][sys.argv[1:] == ["unrevoked"]:]:
        invitation = (mesh.folder / thief).read_text()
        for field, file in [("certificate", "node.pem"), ("key", "node.key")]:
            (mesh.folder / file).write_text(re.search(rf'^{field} = """\n(.*?)"""', invitation, re.MULTILINE | re.DOTALL)[1])
        key, began = credentials(mesh.folder), time.monotonic()
        for _ in range(CONNECTIONS):
            with suppress(OSError):
                link = Link(address, key, ENROLMENT, timeout=2)
                link.ask(*[blob(b"x")] * CALLS)
                time.sleep(0.1)
                link.close()
        print(f"the holder of the {thief} invitation asked for {time.monotonic() - began:.0f} s and has gone")
        began, joined = time.monotonic(), join(honest)
        print(f"an honest join, {time.monotonic() - began:.0f} s later: exit {joined.returncode} {joined.stderr.strip()}")
        if joined.returncode:
            break
sys.exit(joined.returncode != 0)
