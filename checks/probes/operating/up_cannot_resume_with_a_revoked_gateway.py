"""LIV-11: "A restarted mesh resumes: `up` on the same folder ... gives the same addresses and data."

The administrator revokes one of two gateways, and `up` is stopped and started again. With CONTROL=1 nothing is revoked."""
import os, subprocess, sys, tempfile, time
from pathlib import Path
sys.dont_write_bytecode = True
from checks.probes.kits.client_kit import BINARY, need, within
from checks.probes.kits.scene import judge, staged


def resumes_without(role, place=0):
    with tempfile.TemporaryDirectory() as folder:
        with staged("--labs", 2, "--spectra-per-lab", 200, folder=folder) as mesh:
            name = mesh.nodes(role)[place]["name"]
            if not os.environ.get("CONTROL"):
                need("a node is revoked", mesh.run("admin", "revoke-certificate", name).returncode == 0)
            time.sleep(10)
        (layout := Path(folder, "mesh.json")).unlink(missing_ok=True)
        up = subprocess.Popen([BINARY, "up", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        within(150, lambda: layout.exists() or up.poll() is not None)
        has_resumed = layout.exists() and up.poll() is None
        up.terminate()
        said = up.communicate()[1]
        return None if has_resumed else f"without {name}, `up` says: {said.splitlines()[-1]}"


def without_a_gateway():
    return resumes_without("gateway")


judge(without_a_gateway)
