""""The same run with the same flags adds nothing either." "no old run is doubled".

A curator whose own machine still has 0.2.0 deposits a run at a lab of this release, upgrades, and repeats the command. Or the other way round, as two
curators would. The run must be one deposit. A refusal of the old command is fine. With `control` both commands are of this release."""
import os
import sys

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, unstaged

sys.excepthook = lambda *error: unstaged(repr(error[1]))
need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := BINARY if "control" in sys.argv else os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 1) as mesh:
    lab, faults = mesh.layout["labs"][0], 0
    for nth, (order, binaries) in enumerate({"old, then new": (OLD, BINARY), "new, then old": (BINARY, OLD)}.items()):
        file, rows = mesh.folder / f"run{nth}.mgf", list(enumerate(map(peptide_number, range(20 * nth, 20 * nth + 20)), 1))
        file.write_text("".join(mgf(it, SCANS=scan, PEPMASS=spectrum_of(it)["precursor_mz"] + 0.002) for scan, it in rows))
        file.with_suffix(".tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{it}\n" for scan, it in rows))
        line = ["deposit", file, "--identifications", file.with_suffix(".tsv"), "--prefiltered", "--url", lab["deposit_url"], "--token", lab["token"]]
        exits = [run(*line, binary=binary).returncode for binary in binaries]
        status, answer = mesh.search([spectrum_of(rows[0][1])], distinct="spectrum", deadline_ms=3000)
        need("the answer is complete", status == 200 and answer["status"] == "complete")
        found = [hit["deposit"] for hit in answer["results"][0]["hits"] if hit["peptide"] == rows[0][1]]
        faults += len(found) != 1
        print(f"{order}: exits {exits}, and the one spectrum is found in deposits {found}")
sys.exit(bool(faults))
