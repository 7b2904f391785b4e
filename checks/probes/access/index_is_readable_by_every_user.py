"""privacy.md: a lab's peak lists do not leave it, and access.md: the lab decides who may search it.
After `spectramesh join --dir DIR` as in operating.md, with the usual umask, the deposits' log is private. But the index beside it, with every
peptide, USI and the scored peaks, can be read by any user of the machine."""
import os, subprocess, sys

from checks.harness.client import call
from checks.harness.machine import BINARY
from checks.harness.ports import free_port
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

os.umask(0o022)
with staged("--labs", 1) as mesh:
    registrar, listen, home = f"127.0.0.1:{free_port()}", f"127.0.0.1:{free_port()}", mesh.folder / "hill"
    mesh.started.append(subprocess.Popen([BINARY, "admin", "serve", "--listen", registrar, "--mesh", mesh.folder], stderr=subprocess.DEVNULL))
    until("a lab is invited", lambda: mesh.run("admin", "invite", "hill", "--registrar", registrar, "--out", mesh.folder / "invitation").returncode == 0)
    join = lambda: subprocess.run([BINARY, "join", mesh.folder / "invitation", "--dir", home, "--listen", listen, "--no-start"], capture_output=True, text=True).stdout
    token = until("it joins", join).split()[-1]
    mesh.started.append(subprocess.Popen([BINARY, "node", "--config", home / "node.toml"], stderr=subprocess.DEVNULL))
    until("a deposit is saved", lambda: call(f"http://{listen}/v1/deposits?name=run.mgf", token, entry("PEPTIDEWWK"))[0] in (200, 201))
    is_open = lambda file: file.stat().st_mode & 0o004 and all(folder.stat().st_mode & 0o001 for folder in file.parents if folder.is_relative_to(home))
    files = [file for file in (home / "data").rglob("*") if file.is_file()]
    open_files = [file for file in files if is_open(file) and (file.suffix == ".segment" or b"PEPTIDEWWK" in file.read_bytes())]
    for file in open_files:
        print("anyone can read", file.relative_to(home), "- the peptide is in it as plain text:", b"PEPTIDEWWK" in file.read_bytes())
sys.exit(bool(open_files))
