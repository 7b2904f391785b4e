"""reference/machines.md: a repeat of `admin found` writes "keys only for the nodes that have none", and "says how to revoke the old key".

A gateway's `address` is changed, and then changed back, with `admin found` after each step. The folder to be copied must then hold a certificate for the
address in the description, and the command must not advise revoking that very certificate. With `control`, the address never changes."""
import re
import ssl
import sys
import tempfile
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.verdict import need

MACHINES = '''registrar = "127.0.0.9"\nreplicas = 3\n[[machine]]\nhost = "127.0.0.1"\nname = "m0"\nregion = "europe"\nroles = ["regional", "leaf", "gateway"]
gateway.address = "{}:7400"\n[[machine]]\nhost = "127.0.0.2"\n[[machine]]\nhost = "127.0.0.3"\n'''
RIGHT, OTHER = "127.0.1.1", "127.0.1.1" if "control" in sys.argv[1:] else "127.0.1.2"

with tempfile.TemporaryDirectory() as folder:
    for address in (RIGHT, OTHER, RIGHT):
        Path(folder, "mesh.toml").write_text(MACHINES.format(address))
        done = run("admin", "found", "mesh.toml", "--mesh", "admin", cwd=folder)
        need(f"admin found: {done.stderr}", done.returncode == 0)
    certificate = Path(folder, "machines/127.0.0.1/m0-gateway/node.pem")
    hosts = [name for _, name in ssl._ssl._test_decode_cert(str(certificate))["subjectAltName"]]
    serial = int(ssl._ssl._test_decode_cert(str(certificate))["serialNumber"], 16)
    advised = [int(number) for number in re.findall(r"revoke-certificate (\d+)", done.stdout + done.stderr)]
    faults = [f"the gateway's certificate is for {hosts[:2]}, and not for {RIGHT}"] * (RIGHT not in hosts)
    faults += ["the command advises revoking the only key that the gateway has"] * any(serial % 2**63 == number for number in advised)
    print(*[line for line in (done.stdout + done.stderr).splitlines() if "m0-gateway" in line], *faults or ["holds"], sep="\n")
    sys.exit(bool(faults))
