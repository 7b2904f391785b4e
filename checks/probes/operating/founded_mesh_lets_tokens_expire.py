"""A mesh from one description runs and can grow, and its tokens end on their day. `--ca` does not make a client distrust the system's authorities."""
import os
import random
import shutil
import sys
import tempfile
from pathlib import Path

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.spectra import entry
from checks.harness.verdict import until, within


def describe(mesh, hosts):
    tiers = "region = 'europe'\nroles = ['regional', 'leaf', 'gateway']\n"
    machines = [f"[[machine]]\nhost = '{host}'\nname = 'm{n}'\n{tiers if n in (0, 1, 5) else ''}" for n, host in enumerate(hosts)]
    own = mesh.folder / "m5-gateway/node"
    tls = f"gateway.tls = {{ certificate = '{own}.pem', key = '{own}.key' }}\n" if len(hosts) > 5 else ""
    (mesh.folder / "mesh.toml").write_text(f"registrar = '{mesh.registrar}'\nhome = '{mesh.folder}'\n" + "".join(machines) + tls)
    print(mesh.must(mesh.admin("admin", "found", "mesh.toml")))
    new = [key.parent for key in mesh.folder.glob("machines/*/*/node.key")]
    for node in new:
        shutil.move(node, mesh.folder)
        mesh.start(node.name)
    return len(new)


with tempfile.TemporaryDirectory() as scratch:
    mesh, net = CalendarMesh(Path(scratch)), f"127.38.{random.randrange(256)}"
    hosts = [f"{net}.{n}" for n in range(1, 7)]
    mesh.registrar, mesh.leaf, mesh.http["gateway"] = f"{hosts[0]}:7000", f"{hosts[0]}:7300", f"http://{hosts[0]}:7400"
    try:
        held = {"eleven nodes are founded": describe(mesh, hosts[:5]) == 11}
        mesh.start("admin")
        until("the mesh is well", lambda: mesh.admin("status")[0] == 0)
        (mesh.folder / "people.csv").write_text("name,expires\nada,\nbo,2231-01-01\n")
        mesh.must(mesh.admin("admin", "add-researchers", "people.csv", "--tokens", "tokens.csv", "--expires", 30))
        mesh.token, lasting = [row.split(",")[-1] for row in (mesh.folder / "tokens.csv").read_text().split()[1:]]
        mesh.lab("hill")

        held["only a new machine's nodes get keys"] = describe(mesh, hosts) == 3
        (mesh.folder / "query.mgf").write_bytes(entry("PEPTIDEWWK"))
        mesh.must(mesh.run("admin", "admin", "found", "mesh.toml", "--mesh", "other", "--out", "unused"))
        os.environ["SSL_CERT_FILE"] = str(mesh.folder / "admin/authority/authority.pem")
        search = ["search", "query.mgf", "--url", f"https://{hosts[5]}:7400", "--token", lasting, "--ca", "other/authority/authority.pem"]
        held["the system's authority counts beside --ca"] = within(30, lambda: "PEPTIDEWWK" in mesh.run("laptop", *search)[1], pause=0.5)

        mesh.calendar(29.9)
        held["a token works on its last day"] = within(20, lambda: mesh.ask()[0], pause=0.5)
        mesh.calendar(30.1)
        held["and not after it"] = mesh.search("PEPTIDEWWK")[0] == 401
        print(mesh.search("PEPTIDEWWK"))
        brief, mesh.token = mesh.token, lasting
        mesh.restart("m0-gateway")
        held["another token still works"] = within(20, lambda: mesh.ask()[0], pause=0.5)
        mesh.token = brief
        held["a restart does not revive the first"] = mesh.search("PEPTIDEWWK")[0] == 401
    finally:
        mesh.kill_all()
print(held)
sys.exit(not all(held.values()))
