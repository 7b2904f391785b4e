"""api.md: on a DIR that it has used before, `up` resumes; operating.md offers `admin` for such a mesh. Once the first researcher's token is revoked or replaced,
`up` never does again: it tests readiness with that token, takes the 401 for a mesh that is not ready, and after two minutes stops every node."""
import subprocess, sys, tempfile
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need, within


def resumes_after_revoking(researcher):
    with tempfile.TemporaryDirectory() as folder:
        with staged("--labs", 1, folder=folder) as mesh:
            need("a deposit is saved", mesh.deposit(0, library([1]).encode()) == 201)
            need("the token is revoked", mesh.run("admin", "revoke-researcher", researcher).returncode == 0)
        up = subprocess.Popen([BINARY, "up", "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        is_up = within(50, Path(folder, "mesh.json").exists)
        up.terminate()
        print(f"after revoking {researcher}: {'resumes' if is_up else 'DOES NOT RESUME'}. {up.communicate()[0].splitlines()[-1:]}")
        return is_up


need("control: it resumes after another researcher is revoked", resumes_after_revoking("researcher-0001"))
sys.exit(not resumes_after_revoking("researcher-0000"))
