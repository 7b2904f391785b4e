"""TC1. "Data that was confirmed as saved is never lost" (GEN-3). "A withdrawal never hits another file" (REMOVE-5).

An upload gets 503, and the curator withdraws its file by digest. Later the file is published on purpose with `--revive 0`, and gets a receipt
with another digest. The first `withdraw` is then repeated, as withdrawal.md asks after a restore. It must leave that deposit alone, as it does
if the first upload had a number. Or else it must name the deposit that it withdraws.

With `control`, the first upload has a number, and the revival has `--revive 1`."""
import json
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    def listed():
        return until("a list", lambda: (reply := mesh.at_lab(0, "/v1/deposits?confirmed=true"))[0] == 200 and not reply[1].get("unsettled") and reply[1], 60)

    (file := mesh.folder / "run.mgf").write_text(library(range(1, 21)))
    if "control" in sys.argv:
        need("the first deposit", command(mesh, "deposit", file))
        digest, number = listed()["deposits"][0]["digest"], 1
    else:
        stop(mesh, *mesh.nodes("directory"))
        need("the upload gets 503", mesh.deposit(0, file.read_bytes()) == 503)
        for replica in mesh.nodes("directory"):
            start(mesh, replica)
        digest, number = until("it is set aside", lambda: listed().get("set_aside"))[0]["digest"], 0
    need("the withdrawal", command(mesh, "withdraw", digest, "--yes"))
    need("the revival", command(mesh, "deposit", file, "--revive", number))
    need("it is searched", searched(mesh) == [number + 1])
    need("it has a digest of its own", listed()["deposits"][-1]["digest"] != digest)

    again = mesh.run("withdraw", digest, "--yes", "--json", "--lab", "lab-0000")
    print(f"the repeat exits with {again.returncode}:\n{again.stderr}{again.stdout}")
    is_named = again.returncode == 0 and number + 1 in json.loads(again.stdout.splitlines()[-1])["withdrawn"]
    time.sleep(12)
    files = list((mesh.folder / "data/lab-0000/log").glob("*.deposit"))
    print("searched:", found := searched(mesh), "files in log/:", len(files))
sys.exit(not is_named and (found != [number + 1] or not files))
