"""A run that `watch` deposited is withdrawn. A second table of it lies in the folder. A restart of `watch` publishes the run again."""
import subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    def watch(seconds):
        watcher = subprocess.Popen([BINARY, "lab", "watch", folder, "--settle", "1", "--skip-ion-check", "--mesh", mesh.folder, "--lab", "lab-0000"])
        mesh.started.append(watcher)
        time.sleep(seconds)
        return watcher

    spectra = [entry(peptide).decode().replace(f"SEQ={peptide}", f"SCANS={scan}") for scan, peptide in [(1, "PEPTIDEWWK"), (2, "AEFVEVTK")]]
    Path(folder, "patient7.mgf").write_text("".join(spectra))
    Path(folder, "patient7.comet.txt").write_text("scan\tpeptide\tq-value\n1\tPEPTIDEWWK\t0\n")
    watcher = watch(5)
    Path(folder, "patient7.percolator.tsv").write_text("scan\tpeptide\tq-value\n1\tPEPTIDEWWK\t0\n2\tAEFVEVTK\t0\n")
    time.sleep(4)
    assert len(mesh.at_lab(0, "/v1/deposits")[1]["deposits"]) == 1
    assert mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200
    until("the hits stop", lambda: not mesh.ask("PEPTIDEWWK")[0])
    watcher.terminate()
    watch(8)
    print("after a restart of watch:", found := mesh.ask("PEPTIDEWWK"))
sys.exit(bool(found[0]))
