"""O23. reference/machines.md: "a node also gets a new key if you correct or change its host's name".

0.3.0 changes a gateway's address, and this release changes it back. The folder must hold a certificate for that address.
With `control`, this release does all."""
import os
import ssl
import sys
import tempfile
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.verdict import need

MACHINES = '''registrar = "127.0.0.9"\nreplicas = 3\n[[machine]]\nhost = "127.0.0.1"\nname = "m0"\nregion = "europe"\nroles = ["regional", "leaf", "gateway"]
gateway.address = "{}:7400"\n[[machine]]\nhost = "127.0.0.2"\n[[machine]]\nhost = "127.0.0.3"\n'''
FIRST = BINARY if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"]

with tempfile.TemporaryDirectory() as folder:
    for address, binary in (("127.0.1.1", FIRST), ("127.0.1.2", FIRST), ("127.0.1.1", BINARY)):
        Path(folder, "mesh.toml").write_text(MACHINES.format(address))
        done = run("admin", "found", "mesh.toml", "--mesh", "admin", cwd=folder, binary=binary)
        need(f"admin found: {done.stderr}", done.returncode == 0)
    hosts = [name for _, name in ssl._ssl._test_decode_cert(f"{folder}/machines/127.0.0.1/m0-gateway/node.pem")["subjectAltName"]]
    print("the certificate is for", hosts[:2], *[line for line in (done.stdout + done.stderr).splitlines() if "m0-gateway" in line], sep="\n")
    sys.exit("127.0.1.1" not in hosts)
