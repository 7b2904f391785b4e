"""SAV-1: "A deposit that got a receipt is never lost." LIV-11: "`up` on the same folder gives the same addresses and data."

In a mesh with generated spectra, a lab takes a deposit. Its folder of keys, `nodes/lab-0000`, is then removed, and `up` makes new ones. `data/` is not touched.
With CONTROL=1 the mesh has no generated spectra."""
import os, shutil, tempfile
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import judge, need, within


def the_deposit_is_still_there():
    with tempfile.TemporaryDirectory() as folder:
        with staged("--labs", 1, "--spectra-per-lab", 0 if os.environ.get("CONTROL") else 200, folder=folder) as mesh:
            need("a receipt", mesh.deposit(0, library([1]).encode()) == 201)
            files = set(os.listdir(log := f"{folder}/data/lab-0000/log"))
        shutil.rmtree(f"{folder}/nodes/lab-0000")
        with staged(folder=folder) as mesh:
            if not within(10, lambda: hits_of(mesh, peptide_number(1))):
                return f"it is no hit, and `up` has erased {files - set(os.listdir(log))}"


judge(the_deposit_is_still_there)
