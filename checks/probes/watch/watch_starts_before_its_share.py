"""searching.md: "A run is deposited once ... also across restarts", and REM-10: "`lab watch` never deposits a withdrawn run again".
After a reboot `lab watch` starts on the empty mount point, and the share with the runs and the state's file comes a little later (here: a folder is renamed into place).
It judges the first run before it has read that file, and deposits it again with the table that it had passed over."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import answering, hits_of, listed, start_watch
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    def is_deposited_again(first, is_late, is_withdrawn):
        (folder := Path(scratch, f"runs{first}")).mkdir()
        log, away, before = Path(scratch, f"log{first}"), Path(scratch, f"away{first}"), len(listed(mesh))
        peptides = [peptide_number(first + number) for number in range(3)]
        table = lambda count: "scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{peptides[scan]}\t0\n" for scan in range(count))
        (folder / "run7.mgf").write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides)))
        (folder / "run7.comet.txt").write_text(table(2))
        watcher = start_watch(mesh, folder, log, "--settle", 1)
        need("the run is deposited", answering(60, lambda: len(listed(mesh)) > before, folder / "run7.mgf"))
        (folder / "run7.tsv").write_text(table(3))
        until("the later table is left", lambda: "run7.tsv is left" in log.read_text())
        watcher.kill(), watcher.wait()

        if is_late:
            folder.rename(away), folder.mkdir()
        watcher = start_watch(mesh, folder, log, "--settle", 1)
        until("it has started again", lambda: log.read_text().count("Watching") == 2)
        if is_withdrawn:
            need("it is withdrawn", mesh.run("withdraw", before + 1, "--yes", "--lab", "lab-0000").returncode == 0)
        if is_late:
            folder.rename(Path(scratch, f"covered{first}")), away.rename(folder)
        time.sleep(6)
        watcher.kill(), watcher.wait()
        print(f"{is_late=} {is_withdrawn=}:", log.read_text().replace(scratch, "").splitlines()[-2:], "hits:", [hit["deposit"] for hit in hits_of(mesh, peptides[0])])
        return len(listed(mesh)) > before + 1

    need("control: with the share there at the start, the run is left", not is_deposited_again(0, False, False))
    sys.exit(any([is_deposited_again(10, True, False), is_deposited_again(20, True, True)]))
