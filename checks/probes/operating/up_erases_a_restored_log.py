"""SAV-1: "A deposit that got a receipt is never lost." deposits.md: a copy of `log/` is a valid backup.

In a mesh with generated spectra, a lab takes a deposit and loses its keys and its data. Its `log/` is put back from a backup, and `up` runs again.
With CONTROL=1 it keeps its keys."""
import os, shutil, tempfile

from checks.harness.folders import copy_folder
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import judge, need


def the_file_is_still_there():
    with tempfile.TemporaryDirectory() as folder:
        with staged("--labs", 1, "--spectra-per-lab", 200, folder=folder) as mesh:
            need("a receipt", mesh.deposit(0, library([1]).encode()) == 201)
        files = set(os.listdir(log := f"{folder}/data/lab-0000/log"))
        shutil.move(log, f"{folder}/backup")
        shutil.rmtree(f"{folder}/data/lab-0000")
        if not os.environ.get("CONTROL"):
            shutil.rmtree(f"{folder}/nodes/lab-0000")
        copy_folder(f"{folder}/backup", log)
        try:
            with staged(folder=folder):
                pass
        except RuntimeError:
            pass  # A lab that lacks its generated spectra may never be ready.
        if erased := files - set(os.listdir(log)):
            return f"`up` has erased {erased}"


judge(the_file_is_still_there)
