"""ACC-3: "Of two concurrent changes the stricter counts." removals.md: a block is a removal, and "only a later, explicit act of the owner undoes it".
A curator's `trust` is held up, and the curator gives up on it and blocks the researcher. Then the earlier request arrives."""
import json, os, signal, socket, subprocess, time

from checks.harness.machine import BINARY
from checks.harness.nodes import url
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import judge, until

NAME = "researcher-0000"


def change(mesh, node, permission, timeout=30):
    return at_node(mesh, node, "/v1/policy", json.dumps({"researchers": {NAME: permission}}).encode(), "PATCH", timeout)[0]


def stock(mesh):
    until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])


def verdict(mesh):
    time.sleep(4)
    policies, (hits, coverage) = [at_node(mesh, node, "/v1/policy")[1]["researchers"] for node in mesh.nodes("lab")], mesh.ask("PEPTIDEWWK")
    print("  the nodes' policies:", policies, "the answer:", hits, coverage["missing"])
    return hits and f"the blocked researcher gets {hits}, and the nodes say {policies}"


def with_a_pause(sends_trust):
    with staged("--labs", 1, "--lab-replicas", 2, "--guarded") as mesh:
        stock(mesh)
        first, second = mesh.nodes("lab")
        os.kill(second["pid"], signal.SIGSTOP)
        try:
            if sends_trust:
                until("the curator gives up and hangs up", lambda: change(mesh, second, "trusted", timeout=3) == 0, 0)
            time.sleep(2)
            until("the other node takes the block", lambda: change(mesh, first, "blocked") == 202, 0)
            until("it is in force", lambda: mesh.ask("PEPTIDEWWK")[1]["missing"] == {"lab-0000": "declined"}, 10)
            time.sleep(2)
        finally:
            os.kill(second["pid"], signal.SIGCONT)
        return verdict(mesh)


def trust_waits_at_a_paused_node():
    return with_a_pause(True)


def control_without_the_trust():
    return with_a_pause(False)


def trust_is_held_up_on_its_way():
    """As in A13's probe: the network has the command's bytes, and delivers them after the command has been given up."""
    with staged("--labs", 1, "--guarded") as mesh, socket.create_server(("127.0.0.1", 0)) as relay:
        stock(mesh)
        (node,), held = mesh.nodes("lab"), b""
        command = subprocess.Popen([BINARY, "policy", "trust", NAME, "--url", f"http://127.0.0.1:{relay.getsockname()[1]}", "--token", mesh.layout["labs"][0]["token"]],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        relay.settimeout(10)
        near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", int(url(node).rsplit(":", 1)[1])))
        while not held.endswith(b"}"):
            held += near.recv(65536)
            if held.startswith(b"GET") and held.endswith(b"\r\n\r\n"):  # A fix may read the policy first.
                far.sendall(held)
                time.sleep(0.5)
                near.sendall(far.recv(65536))
                held = b""
        command.terminate()
        command.wait()
        until("the block gets 200", lambda: mesh.run("policy", "block", NAME, "--lab", "lab-0000").returncode == 0, 0)
        until("it is in force", lambda: mesh.ask("PEPTIDEWWK")[1]["missing"] == {"lab-0000": "declined"}, 5)
        far.sendall(held)
        return verdict(mesh)


judge(trust_waits_at_a_paused_node, trust_is_held_up_on_its_way, control_without_the_trust)
