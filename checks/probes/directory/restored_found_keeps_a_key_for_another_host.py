"""O32. reference/machines.md: "a node also gets a new key if you correct or change its host's name". BACKUP-5: any old backup of the
administrator's folder works.

A gateway's address is changed, the administrator's folder is restored, and the address is changed back. With `control` nothing is restored."""
import shutil
import ssl
import sys
import tempfile
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.launcher import run
from checks.harness.verdict import need

MACHINES = '''registrar = "127.0.0.9"\nreplicas = 3\n[[machine]]\nhost = "127.0.0.1"\nname = "m0"\nregion = "europe"\nroles = ["regional", "leaf", "gateway"]
gateway.address = "{}:7400"\n[[machine]]\nhost = "127.0.0.2"\n[[machine]]\nhost = "127.0.0.3"\n'''

with tempfile.TemporaryDirectory() as folder:
    for step, address in enumerate(("127.0.1.1", "127.0.1.2", "127.0.1.1")):
        if step == 1:
            copy_folder(f"{folder}/admin", f"{folder}/backup")
        if step == 2 and "control" not in sys.argv:
            shutil.rmtree(f"{folder}/admin")
            copy_folder(f"{folder}/backup", f"{folder}/admin")
        Path(folder, "mesh.toml").write_text(MACHINES.format(address))
        done = run("admin", "found", "mesh.toml", "--mesh", "admin", cwd=folder)
        need(f"admin found: {done.stderr}", done.returncode == 0)
    hosts = [name for _, name in ssl._ssl._test_decode_cert(f"{folder}/machines/127.0.0.1/m0-gateway/node.pem")["subjectAltName"]]
    print("the certificate is for", hosts[:2], *[line for line in (done.stdout + done.stderr).splitlines() if "m0-gateway" in line], sep="\n")
    sys.exit("127.0.1.1" not in hosts)
