""""A changed, renamed or converted copy of a deposit is held, even if it was deposited by hand or from another folder."

A curator's upload to one node of a lab takes 10 s. Meanwhile `lab watch` sends a renamed copy to the other node. Exactly one of them may be saved.
With `control` both go to the same node."""
import gzip
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.relays import SharedLink
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import held, listed
from checks.harness.verdict import need, unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 1, "--lab-replicas", 2) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    urls, token, text = mesh.layout["labs"][0]["deposit_urls"], mesh.layout["labs"][0]["token"], library(range(3000)).encode()
    (by_hand := mesh.folder / "run.mgf.gz").write_bytes(gzip.compress(text))
    line = SharedLink(urls[0].removeprefix("http://"), by_hand.stat().st_size / 10)
    depositing = mesh.spawn([BINARY, "deposit", by_hand, "--url", f"http://{line.address}", "--token", token])
    until("the upload is under way", lambda: line.carried > 20000)
    Path(folder, "copy.mgf").write_bytes(text)
    mesh.spawn([BINARY, "lab", "watch", folder, "--settle", 1, "--url", urls["control" not in sys.argv], "--token", token])
    print("the deposit by hand exits with", depositing.wait())
    need("the watcher has decided", within(60, lambda: held(folder) or any(row["name"] == "copy.mgf" for row in listed(mesh))))
    time.sleep(2)
    status, answer = mesh.search([spectrum_of(peptide_number(0))], distinct="spectrum", deadline_ms=3000)
    need("the answer is complete", status == 200 and answer["status"] == "complete")
    found = [(hit["deposit"], hit["index"]) for hit in answer["results"][0]["hits"] if hit["peptide"] == peptide_number(0)]
    print(f"deposits: {[row['name'] for row in listed(mesh)]}, held: {held(folder)}. The one spectrum is found as {found}")
sys.exit(len(found) != 1)
