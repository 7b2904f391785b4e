"""searching.md: "Once you have withdrawn a deposit that `lab watch` made, it never deposits that run again". It learns of withdrawals only at
its start, or when a run is sent otherwise. So if the lab and the directory go back to a backup, as withdrawal.md foresees, its next start
deposits the withdrawn run again, although it ran during the withdrawal, has its state, and the curator has repeated the withdrawal by digest."""
import shutil, sys, tempfile, time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of, listed, start_watch
from checks.harness.verdict import need, until, within

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    folder, backup, log, runs = Path(scratch, "mesh"), Path(scratch, "backup"), Path(scratch, "log"), ("control", "run7")
    folder.mkdir()
    watch = lambda name: start_watch(mesh, Path(scratch, name), log, "--settle", 1)
    withdraw = lambda digest: need("it is withdrawn", mesh.run("withdraw", digest, "--yes", "--lab", "lab-0000").returncode == 0)
    with staged("--labs", 1, folder=folder):
        pass
    copy_folder(folder, backup)
    with staged(folder=folder) as mesh:
        for number, name in enumerate(runs):
            Path(scratch, name).mkdir()
            Path(scratch, name, name + ".mgf").write_text(library([number]))
        control, _ = map(watch, runs)
        until("both are deposited", lambda: len(listed(mesh)) == 2)
        digests = [row["digest"] for row in listed(mesh)]
        [*map(withdraw, digests)]
        control.terminate(), control.wait(), watch("control")
        time.sleep(30)
    shutil.rmtree(folder)
    copy_folder(backup, folder)
    with staged(folder=folder) as mesh:
        [*map(withdraw, digests)]
        [*map(watch, runs)]
        is_back = within(15, lambda: hits_of(mesh, peptide_number(1)))
        time.sleep(2)
        print(log.read_text().replace(scratch, ""), "the withdrawn run's hits:", is_back)
        need("control: a watcher that was restarted before the restore leaves its run", not hits_of(mesh, peptide_number(0)))
sys.exit(bool(is_back))
