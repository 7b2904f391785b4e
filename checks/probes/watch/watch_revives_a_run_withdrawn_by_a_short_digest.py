"""searching.md: "Once you have withdrawn a deposit that `lab watch` made, it never deposits that run again". Its receipt is lost, and it is
stopped. The curator withdraws the deposit, the lab and the directory go back to a backup, and the curator repeats the withdrawal
with the 12 digits that `lab deposits` shows. The control is `watch_revives_a_run_whose_receipt_was_lost.py`, which gives all 64."""
import shutil, subprocess, sys, tempfile
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.machine import BINARY
from checks.harness.relays import SharedLink
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import held, hits_of, listed
from checks.harness.verdict import need, until, within


class LosesReceipts(SharedLink):
    """Carries nothing back once an upload has begun."""
    is_uploading = False

    def carry(self, way, source, sink):
        try:
            while piece := source.recv(8192):
                self.is_uploading |= piece.startswith(b"POST")
                if not (way and self.is_uploading):
                    sink.sendall(piece)
        except OSError:
            self.reset(source, sink)


with tempfile.TemporaryDirectory() as scratch:
    folder, backup, log, runs = (Path(scratch, name) for name in ("mesh", "backup", "log", "runs"))
    folder.mkdir(), runs.mkdir()
    (runs / "run7.mgf").write_text(library([1]))
    withdraw = lambda: mesh.run("withdraw", digest, "--yes", "--lab", "lab-0000")

    def watch(address):
        command = [BINARY, "lab", "watch", runs, "--url", "http://" + address, "--token", mesh.layout["labs"][0]["token"], "--settle", "1"]
        mesh.started.append(subprocess.Popen(command, stdout=open(log, "a"), stderr=subprocess.STDOUT))
        return mesh.started[-1]

    with staged("--labs", 1, folder=folder):
        pass
    copy_folder(folder, backup)
    with staged(folder=folder) as mesh:
        lab = mesh.layout["labs"][0]["deposit_url"].removeprefix("http://")
        watcher = watch(LosesReceipts(lab).address)
        until("it is deposited", lambda: listed(mesh))
        watcher.kill(), watcher.wait()
        digest = listed(mesh)[0]["digest"][:12]
        need("it is withdrawn", withdraw().returncode == 0)
    shutil.rmtree(folder)
    copy_folder(backup, folder)
    with staged(folder=folder) as mesh:
        print(repeated := withdraw())
        watch(lab)
        is_back = within(15, lambda: hits_of(mesh, peptide_number(1)))
        print(log.read_text().replace(scratch, ""), "the withdrawn run's hits:", is_back)
        is_held = held(runs) == ["run7.mgf"]
sys.exit(bool(is_back) or repeated.returncode == 0 or not is_held)
