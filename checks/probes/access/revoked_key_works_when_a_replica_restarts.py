"""operating.md: a revoked certificate is shut out, and the revocations that a node has heard of "hold when it restarts".
A directory replica starts without the revocations that are only in its log, and serves calls for a moment before it enforces them.
So during an ordinary rolling restart a stolen and revoked lab key withdraws the lab's deposit, which the lab then erases,
a revoked administrator's key revokes a lab for good, and a revoked replica may speak Raft for as long as there is no majority."""
import os, signal, threading, time
from contextlib import suppress

from checks.harness.client import call
from checks.harness.member import DIRECTORY, RAFT, STATUS, Link, blob, credentials, keys_of, replicas_of, withdraw
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def gets_in(address, key):
    try:
        return Link(address, key, DIRECTORY).call(STATUS)[0]
    except OSError:
        return False


def attack_during_rolling_restart(mesh, key, request):
    """Restarts each replica once, one at a time. Says at which the revoked key's request was carried out."""
    replicas = replicas_of(mesh)
    until("every replica refuses the revoked key", lambda: not any(gets_in(address, key) for address in replicas), 12)
    time.sleep(2)
    for node, address in zip(mesh.nodes("directory"), replicas):
        done, stop = [], threading.Event()

        def thief():
            while not stop.is_set() and not done:
                with suppress(OSError):
                    link = Link(address, key, DIRECTORY)
                    while not stop.is_set() and not done:
                        done.extend([True] * link.call(request)[0])
                        time.sleep(0.005)
                time.sleep(0.01)

        os.kill(node["pid"], signal.SIGTERM)
        until("the replica has stopped", lambda: call(node["status_url"] + "/healthz")[0] == 0)
        time.sleep(1)
        (thread := threading.Thread(target=thief)).start()
        mesh.restart(node)
        until("the replica serves again", lambda: call(node["status_url"] + "/healthz")[0] == 200)
        time.sleep(2)
        stop.set(), thread.join()
        if done:
            return node["name"]


def a_revoked_lab_key_changes_nothing():
    with staged("--labs", 1, "--lab-replicas", 2) as mesh:
        until("a deposit is saved", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        robbed = mesh.nodes("lab")[1]
        key = credentials(keys_of(mesh, robbed))
        until("the key works before its revocation", lambda: gets_in(replicas_of(mesh)[0], key))
        mesh.kill(robbed)
        until("the certificate is revoked", lambda: mesh.run("admin", "revoke-certificate", robbed["name"]).returncode == 0)
        where = attack_during_rolling_restart(mesh, key, withdraw(1))
        time.sleep(12)
        listed = until("the lab lists its deposits", lambda: mesh.at_lab(0, "/v1/deposits")[1])["deposits"][0]
        if where or listed.get("withdrawn"):
            return f"{where} obeyed it; the lab now lists {listed}, and a search finds {mesh.ask('PEPTIDEWWK')[0]}"


def a_revoked_administrator_changes_nothing():
    with staged("--labs", 2) as mesh:
        until("a second administrator is certified", lambda: mesh.run("admin", "certify", "admin", "former", "--out", mesh.folder / "former").returncode == 0)
        key = credentials(mesh.folder / "former")
        until("the key works before its revocation", lambda: gets_in(replicas_of(mesh)[0], key))
        until("the certificate is revoked", lambda: mesh.run("admin", "revoke-certificate", "former").returncode == 0)
        if where := attack_during_rolling_restart(mesh, key, b"\x07\x04" + blob(b"lab-0001")):
            return f"{where} obeyed it: " + " ".join(next(line for line in mesh.run("status").stdout.splitlines() if "lab-0001" in line).split())


def a_revoked_replica_is_not_heard():
    with staged("--labs", 1) as mesh:
        (robbed, other, _), address = mesh.nodes("directory"), replicas_of(mesh)[1]
        key = credentials(keys_of(mesh, robbed))

        def is_heard():
            with suppress(OSError):
                return Link(address, key, RAFT).call(b"\x01")[0]

        until("the key works before its revocation", is_heard)
        mesh.kill(robbed)
        until("the certificate is revoked", lambda: mesh.run("admin", "revoke-certificate", robbed["name"]).returncode == 0)
        until("the key is refused", lambda: not is_heard(), 12)
        time.sleep(3), mesh.kill(other), time.sleep(1), mesh.restart(other), time.sleep(11)
        return is_heard() and f"11 s after its restart, {other['name']} answers the revoked replica's Raft calls"


judge(a_revoked_lab_key_changes_nothing, a_revoked_administrator_changes_nothing, a_revoked_replica_is_not_heard)
