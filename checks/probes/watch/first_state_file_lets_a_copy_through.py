"""searching.md: "A run is deposited once ... and also across restarts". x.mzML is deposited, and the state file is put as the earlier release wrote it.
The run is replaced by x.mgf, which is deposited again. The control keeps this release's state file."""
import json, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed, start_watch
from checks.harness.verdict import need, within
from checks.probes.kits.watch_story import WRITERS

deposits = {}
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    for number, name in enumerate(("control", "upgraded")):
        (folder := Path(scratch, name)).mkdir()
        log, put = Path(scratch, name + ".log"), lambda ending: (folder / f"{name}.{ending}").write_text(WRITERS[ending]([peptide_number(number)]))
        put("mzML"), put("tsv")
        old = start_watch(mesh, folder, log, "--settle", 1)
        need("the run is deposited", within(20, lambda: "saved" in log.read_text()))
        old.kill(), old.wait(), (folder / f"{name}.mzML").unlink(), put("mgf")
        if name == "upgraded":
            state = json.loads((file := next(folder.glob(".spectramesh-watch-*"))).read_text())
            # Version 1 led from the digests of the run's bytes and of its name to the deposit.
            links, deposit = state["links"], listed(mesh)[-1]["digest"]
            (content,) = [it for it in links[deposit] if len(links[it]) > 1]
            sent = {it: [deposit] for it in (content, *links[content]) if it != deposit}
            file.write_text(json.dumps({"version": 1, "sent": sent, "withdrawn": []}))
        start_watch(mesh, folder, log, "--settle", 1)
        need("the copy is dealt with", within(20, lambda: any(f"{name}.mgf{it}" in log.read_text() for it in (": saved", " is held"))))
        deposits[name] = sum(row["name"].startswith(name) for row in listed(mesh))
print(deposits)
need("control: with a state of its own it leaves the copy", deposits["control"] == 1)
sys.exit(deposits["upgraded"] > 1)
