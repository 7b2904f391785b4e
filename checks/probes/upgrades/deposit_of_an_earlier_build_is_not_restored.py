"""F607: a lost deposit is restored from its file with the same entries, or else refused and then replaced. The binary in SPECTRAMESH_OLD, a build of 270cb5cb, takes a library whose decoy has a comma in its
description. The lab loses its disk, and the binary in SPECTRAMESH is sent the same file."""
import os, shutil, sys, tempfile
from pathlib import Path

from checks.harness.scene import raise_level, staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names a build of 270cb5cb", OLD := os.environ.get("SPECTRAMESH_OLD"))
decoy, target = peptide_number(1), peptide_number(2)
library = (mgf(decoy, SEQ=decoy, PROTEIN="rev_P1 heat shock, mitochondrial") + mgf(target, SEQ=target)).encode()
with tempfile.TemporaryDirectory() as scratch:
    with staged("--labs", 1, folder=Path(scratch), binary=OLD) as mesh:
        need("it is saved", mesh.deposit(0, library) == 201)
        [old] = until("it is listed", lambda: listed(mesh))
        data = mesh.nodes("lab")[0]["data_dir"]
    shutil.rmtree(data)
    with staged(folder=Path(scratch)) as mesh:
        raise_level(mesh)
        until("the lab misses it", lambda: any("restore" in row for row in listed(mesh)))
        status = mesh.deposit(0, library)
        print(status, mesh.at_lab(0, "/v1/deposits?name=run.mgf&replace=1", library))
        live = [(row["deposit"], row["spectra"], "restore" in row) for row in listed(mesh) if not row["retired"]]
# Today's readers leave the decoy out.
sys.exit((status, live) != ((201, [(1, 1, False)]) if old["spectra"] == 1 else (409, [(2, 1, False)])))
