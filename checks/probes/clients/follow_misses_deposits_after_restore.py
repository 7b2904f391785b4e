"""outbreak.md: `follow` prints every new match, "and nothing can lose it". withdrawal.md foresees that a lab's disks go back to a backup together with the directory, so that
numbers are given again. `follow` then sees the lab's count fall below its own, keeps the higher one, and never searches the deposits that get those numbers.
All the while it says "Every lab's deposits have been searched"."""
import shutil, sys, tempfile, time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

with tempfile.TemporaryDirectory() as scratch:
    folder, backup, query = Path(scratch, "mesh"), Path(scratch, "backup"), Path(scratch, "unknown.mgf")
    query.write_text("".join(mgf(peptide_number(number), TITLE=number) for number in range(4)))
    folder.mkdir()

    def deposit(number, count):
        need("a deposit is saved", mesh.deposit(0, library([number]).encode()) == 201)
        await_count(mesh, "lab-0000", count)

    def follow(*flags):
        done = mesh.run("follow", query, "--once", *flags)
        print(f"  exit {done.returncode}, {len(done.stdout.splitlines())} matches, {done.stderr.strip()}")
        return done

    with staged("--labs", 1, folder=folder) as mesh:
        deposit(0, 1)
    copy_folder(folder, backup)
    with staged(folder=folder) as mesh:
        deposit(1, 2)
        deposit(2, 3)
        print("with three deposits:")
        need("follow prints three matches", len(follow().stdout.splitlines()) == 3)
    shutil.rmtree(folder)
    copy_folder(backup, folder)
    with staged(folder=folder) as mesh:
        await_count(mesh, "lab-0000", 1)
        print("back at one deposit, and 12 s later:")
        rounds = [follow()]
        time.sleep(12)
        rounds += [follow()]
        deposit(3, 2)
        print("after a new deposit, with a match:")
        rounds += [follow(), follow()]
        print("control, with a new state:")
        need("the new match is confident", peptide_number(3) in follow("--state", Path(scratch, "new.json")).stdout)
is_printed = any(peptide_number(3) in done.stdout for done in rounds)
sys.exit(not is_printed and rounds[-1].returncode == 0)
