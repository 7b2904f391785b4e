"""TS6. "Data that was confirmed as saved is never lost" (GEN-3). "If the file was published again with `revive`, that deposit stays" (api.md).

A file is deposited, withdrawn, and published again with `--revive 1`, which gets a receipt. The directory and the lab's `data_dir` then go back to a backup
from before all that, and the files of the present `log/` are put back. So the revival's file is set aside. The curator repeats the withdrawal by its digest,
as withdrawal.md asks. The revival's file, which has another digest, must stay.

With `control`, the withdrawal is not repeated."""
import shutil
import sys
import time
from pathlib import Path

from checks.harness.curating import command, searched
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1) as mesh:
    def listed():
        return until("a list", lambda: (reply := mesh.at_lab(0, "/v1/deposits?confirmed=true"))[0] == 200 and not reply[1].get("unsettled") and reply[1], 60)

    nodes, log = mesh.nodes("lab") + mesh.nodes("directory"), Path(mesh.nodes("lab")[0]["data_dir"], "log")
    back_up(mesh, nodes)
    (file := mesh.folder / "run.mgf").write_text(library(range(1, 21)))
    need("the deposit", command(mesh, "deposit", file))
    digest = listed()["deposits"][0]["digest"]
    need("the withdrawal", command(mesh, "withdraw", digest, "--yes"))
    need("the revival", command(mesh, "deposit", file, "--revive", 1))
    until("only the revival is left", lambda: searched(mesh) == [2] and len(list(log.glob("*.deposit"))) == 1)
    stop(mesh, *nodes)
    shutil.copytree(log, mesh.folder / "log")
    go_back(mesh, nodes)
    shutil.copytree(mesh.folder / "log", log, dirs_exist_ok=True)
    for node in nodes:
        start(mesh, node)
    print("set aside:", until("the revival is set aside", lambda: listed().get("set_aside")))
    if "control" not in sys.argv:
        command(mesh, "withdraw", digest, "--yes")
    time.sleep(15)
    print("set aside:", listed().get("set_aside"), "files in log/:", files := len(list(log.glob("*.deposit"))))
sys.exit(not files)
