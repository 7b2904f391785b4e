"""operating.md: a revoked node is shut out within 10 s, except by a node that cannot "read the directory"; privacy.md: deposited files never leave a lab.
A lab's node that was down during the revocation reads its records from the directory, and hands out files, before it asks for revocations:
it asks only after waiting up to 1.5 s for its peers. So the stolen key of a peer, revoked long before, fetches a whole deposit, and then has it erased."""
import socket, sys, threading, time
from contextlib import suppress

from checks.harness.client import call
from checks.harness.member import REPLICATION, Link, credentials, keys_of
from checks.harness.nodes import setting
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

COMPARE, FETCH, CHUNK, END = 0, 2, 5, 6


def fetch(address, key, digest):
    """The deposit's file, or nothing."""
    with suppress(OSError):
        link, file = Link(address, key, REPLICATION, timeout=4), b""
        link.send(bytes([FETCH]) + digest)
        while (frame := link.receive())[0] != END:
            file += frame[1:] if frame[0] == CHUNK else b""
        return file


def say_it_is_withdrawn(address, key, digest):
    """An empty ledger with one withdrawal, and a key for names."""
    with suppress(OSError):
        link = Link(address, key, REPLICATION, timeout=4)
        link.send(bytes([COMPARE]) + bytes(69 + 3 + 33 + 1 + 1) + b"\x01\x01" + digest + bytes(1 + 32))
        link.receive()


with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    honest, robbed = mesh.nodes("lab")
    address, robbed_address = (setting(node, "peer_listen") for node in (honest, robbed))
    digest = bytes.fromhex(until("a deposit is saved", lambda: (mesh.at_lab(0, "/v1/deposits?name=patient-17.mgf", entry("PEPTIDEWWK"))[1] or {}).get("digest")))
    key = credentials(keys_of(mesh, robbed))
    until("the key can fetch before its revocation", lambda: fetch(address, key, digest), 10)
    mesh.kill(honest), mesh.kill(robbed)
    until("the certificate is revoked", lambda: mesh.run("admin", "revoke-certificate", robbed["name"]).returncode == 0)
    time.sleep(11)
    # The robbed machine is switched off: its address takes packets and answers none.
    silent = socket.create_server(("127.0.0.1", int(robbed_address.rsplit(":", 1)[1])))
    mesh.restart(honest)
    stolen, end = None, time.monotonic() + 6
    while not stolen and time.monotonic() < end:
        stolen = fetch(address, key, digest)
        time.sleep(0.02)
    say_it_is_withdrawn(address, key, digest)
    until("the honest node is well", lambda: call(honest["status_url"] + "/healthz")[0] == 200)
    time.sleep(2)
    print("as the node started, the revoked key got", f"a file of {len(stolen)} bytes; name in it: {b'patient-17' in stolen}" if stolen else "nothing")
    listed = until("the lab lists its deposits", lambda: (mesh.at_lab(0, "/v1/deposits")[1] or {}).get("deposits"))[0]
    print("the lab now lists", listed)
sys.exit(bool(stolen or listed.get("withdrawn")))
