"""An answer "is never silently incomplete". design/directory.md: after a restore, answers may be "partial, but never stale".
It excepts only a lab that "joined after the backup, and is down".

A lab joins after the backup. It is 80 ms from the replicas, and runs all the time. The directory is restored, and a gateway restarts with it on its own
disk, as when both share a machine. No answer may lack that lab without saying so. With `control`, the gateway goes on running."""
import json
import shutil
import sys
import time
from collections import Counter
from contextlib import suppress

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.relays import Relay, hang_up
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import until

QUERY = json.dumps({"spectra": [spectrum_of(peptide_number(2))], "deadline_ms": 2000}).encode()


class FarLink(Relay):
    def carry(self, way, source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.08)
                sink.sendall(data)
        hang_up(source, sink)


with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.back_up()
    mesh.join("dale", start=False)
    file = mesh.folder / "dale/node.toml"
    for address in mesh.directory:
        file.write_text(file.read_text().replace(address, FarLink(address).address))
    mesh.start("dale")
    mesh.deposit("dale", 2)
    time.sleep(11)

    wrong, machines = 0, mesh.replicas + ([] if "control" in sys.argv[1:] else ["gateway-0"])
    for _ in range(4):
        until("both labs are covered", lambda: mesh.search([1, 2])[::2] == ("complete", {1: [("hill", 1)], 2: [("dale", 1)]}))
        time.sleep(4)
        mesh.stop(*machines)
        for replica in mesh.replicas:
            shutil.rmtree(mesh.folder / replica / "data")
            copy_folder(mesh.folder / "backup/directory", mesh.folder / replica / "data")
        time.sleep(3)
        mesh.start(*machines)
        began, answers, times = time.monotonic(), Counter(), []
        while time.monotonic() < began + 8:
            status, answer = call(f"http://{mesh.http['gateway-0']}/v1/search", mesh.token, QUERY, timeout=5)
            if status == 200 and answer:
                coverage = answer["coverage"]
                answers[f"{answer['status']} {coverage['covered']} missing {coverage['missing']}"] += 1
                is_found = any(hit["lab"] == "dale" for hit in answer["results"][0]["hits"])
                is_told = answer["status"] == "partial" and ("dale" in coverage["missing"] or coverage.get("stale_members"))
                times += [time.monotonic()] * (not is_found and not is_told)
            time.sleep(0.01)
        wrong += len(times)
        print(f"wrong for {times[-1] - times[0]:.2f} s:" if times else "holds:", dict(answers))
    sys.exit(bool(wrong))
