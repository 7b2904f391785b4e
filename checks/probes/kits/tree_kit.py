"""What the probes of the tree share: adding and moving nodes, and asking every lab all the while."""
import json
import re
import threading
import time
from collections import Counter
from contextlib import contextmanager

from checks.probes.kits.admitted_faults import metric, well
from checks.probes.kits.client_kit import free_address
from checks.probes.kits.lab_faults import config, config_path, configure, start, stop
from checks.probes.kits.scene import PEAKS, PRECURSORS, call, entry, staged, until

QUERY = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}], "deadline_ms": 5000}).encode()


def node(mesh, name):
    return next(one for one in mesh.layout["nodes"] if one["name"] == name)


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
    (home / "node.toml").write_text(text + f"\n[role.{role}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in {**own, **settings}.items()))
    new = {**like, "name": name, "argv": [*like["argv"][:-1], str(home / "node.toml")], "status_url": "http://" + status}
    mesh.layout["nodes"].append(new)
    start(mesh, new)
    well(new)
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
    well(one)
    return address
