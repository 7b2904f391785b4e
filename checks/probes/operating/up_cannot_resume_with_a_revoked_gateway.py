"""LIV-11: "A restarted mesh resumes: `up` on the same folder ... gives the same addresses and data."

The administrator revokes one of two gateways, and `up` is stopped and started again. With CONTROL=1 nothing is revoked."""
import os, subprocess, tempfile, time

from checks.harness.launcher import comes_up, up_command
from checks.harness.scene import staged
from checks.harness.verdict import judge, need


def resumes_without(role, place=0):
    with tempfile.TemporaryDirectory() as folder:
        with staged("--labs", 2, "--spectra-per-lab", 200, folder=folder) as mesh:
            name = mesh.nodes(role)[place]["name"]
            if not os.environ.get("CONTROL"):
                need("a node is revoked", mesh.run("admin", "revoke-certificate", name).returncode == 0)
            time.sleep(10)
        up = subprocess.Popen(up_command(folder), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        has_resumed = comes_up(up, folder, 150)
        up.terminate()
        said = up.communicate()[1]
        return None if has_resumed else f"without {name}, `up` says: {said.splitlines()[-1]}"


def without_a_gateway():
    return resumes_without("gateway")


judge(without_a_gateway)
