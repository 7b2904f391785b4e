"""A lab joins after the backup and is revoked. The directory is restored and the administrator repeats `revoke-lab`, as told to.
The revoked lab then starts its node again. It must get no query and give no hit."""
import shutil, subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.machine import BINARY
from checks.harness.ports import free_address
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until


def start(*arguments):
    return mesh.spawn([BINARY, *arguments])


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    backup, home, invitation = Path(scratch, "backup"), Path(scratch, "rogue"), Path(scratch, "invitation")
    copy_folder(mesh.nodes("directory")[0]["data_dir"], backup)
    registrar, listen = free_address(), free_address()
    start("admin", "serve", "--listen", registrar, "--mesh", mesh.folder)
    time.sleep(1)
    assert not mesh.run("admin", "invite", "rogue", "--registrar", registrar, "-o", invitation).returncode
    joined = subprocess.run([BINARY, "join", invitation, "--dir", home, "--listen", listen, "--no-start"], capture_output=True, text=True, check=True)
    rogue = start("node", "--config", home / "node.toml")
    token = joined.stdout.split()[-1]
    until("the lab is up", lambda: call(f"http://{listen}/healthz")[0] == 200)
    assert call(f"http://{listen}/v1/deposits?name=a.mgf", token, entry("PEPTIDEWWK"))[0] == 201
    until("the lab is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    assert not mesh.run("admin", "revoke-lab", "rogue").returncode
    until("the lab is gone", lambda: {**mesh.ask("PEPTIDEWWK")[1], "era": None} == {"covered": {"lab-0000": 0}, "missing": {}, "era": None})
    rogue.kill()

    for replica in mesh.nodes("directory"):
        mesh.kill(replica)
    time.sleep(1)
    for replica in mesh.nodes("directory"):
        shutil.rmtree(replica["data_dir"])
        copy_folder(backup, replica["data_dir"])
        mesh.restart(replica)
    until("the directory is back", lambda: not mesh.run("admin", "groups").returncode)
    again = mesh.run("admin", "revoke-lab", "rogue")
    print("`admin revoke-lab rogue` repeated after the restore: exit", again.returncode, (again.stdout + again.stderr).strip())
    # Running aggregators remember revocations only in memory. Any later restart will do.
    for node in mesh.nodes("aggregator"):
        mesh.kill(node)
        time.sleep(0.3)
        mesh.restart(node)
    time.sleep(3)

    start("node", "--config", home / "node.toml")
    time.sleep(15)
    found, coverage = mesh.ask("PEPTIDEWWK")
    print("15 s after the revoked lab started its node:", found, coverage)
    print("it has seen:", call(f"http://{listen}/v1/searches", token)[1])
sys.exit("rogue" in coverage["covered"] or "rogue" in coverage["missing"])
