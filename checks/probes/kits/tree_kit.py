"""What the probes of the tree share: adding and moving nodes, and asking every lab all the while."""
import json
import re
import threading
import time
from collections import Counter
from contextlib import contextmanager

from checks.harness.client import call
from checks.harness.nodes import config, config_path, configure, metric, toml_lines, until_healthy
from checks.harness.ports import free_address
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry, query_of
from checks.harness.verdict import until

QUERY = json.dumps({"spectra": [query_of("PEPTIDEWWK")], "deadline_ms": 5000}).encode()


def labs_at(one):
    return metric(one, "labs_up")


def missing(mesh, gateway=None):
    """The labs that an answer lacks, with the reasons. Every lab holds a match, so none can be ruled out."""
    status, answer = call((gateway or mesh.nodes("gateway")[0])["status_url"] + "/v1/search", mesh.token(0), QUERY)
    return answer["coverage"]["missing"] if status == 200 else {"all": f"status {status}"}


@contextmanager
def filled(*flags):
    with staged(*flags) as mesh:
        for place in range(len(mesh.layout["labs"])):
            until("a deposit is taken", lambda place=place: mesh.deposit(place, entry("PEPTIDEWWK")) == 201)
        until("all labs are covered", lambda: not missing(mesh))
        time.sleep(8)  # Every lab has checked in since the aggregators registered.
        yield mesh


@contextmanager
def asking(mesh):
    """Counts the reasons for which labs were missing, in a steady stream of searches."""
    reasons, done = Counter(), threading.Event()

    def ask():
        while not done.wait(0.05):
            reasons.update(list(missing(mesh).values()) or ["complete"])

    threads = [threading.Thread(target=ask, daemon=True) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        yield reasons
    finally:
        done.set()
        for thread in threads:
            thread.join()
        print("answers:", dict(reasons))


def add(mesh, name, like, **settings):
    """Certifies and starts a node whose file names no aggregator. It shares its place on the network with `like`."""
    home, role, status = mesh.folder / "nodes" / name, like["role"], free_address()
    assert mesh.run("admin", "certify", role, name, "--out", home).returncode == 0
    own = {"http_listen": status} if role == "gateway" else {"listen": free_address().replace("127.0.0.1", "0.0.0.0"), "status_listen": status}
    text = re.sub(r"(?ms)^\[role\.\w+\].*?(?=^\[|\Z)", "", config_path(like).read_text().replace(like["name"], name))
    (home / "node.toml").write_text(text + f"\n[role.{role}]\n" + toml_lines({**own, **settings}))
    new = {**like, "name": name, "argv": [*like["argv"][:-1], str(home / "node.toml")], "status_url": "http://" + status}
    mesh.layout["nodes"].append(new)
    start(mesh, new)
    until_healthy(new)
    return new


def move(mesh, one):
    """Restarts an aggregator or a replica at a new address, and edits no file but its own."""
    stop(mesh, one)
    configure(one, "listen", address := free_address())
    if one["role"] == "directory":
        addresses = config(one)["directory"]
        addresses[config(one)["role"]["directory"]["slot"]] = address
        configure(one, "directory", addresses)
    start(mesh, one)
    until_healthy(one)
    return address
