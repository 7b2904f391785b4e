"""TC7. "A lost deposit comes back under its number from the same file" (SAVE-6). "The same run with the same flags adds nothing" and gets 200 (SAVE-3).

A run is deposit 1. `--keep-unidentified --replace` fails while the directory is down, and leaves a file that is set aside. The curator gives it
up with `withdraw DIGEST`, as deposits.md says, and deposit 1 stays searched. Its first command must still get its receipt, and restore it
after its file in `log/` is lost.

With `control`, the curator deletes the set-aside file by hand."""
import sys
from pathlib import Path

from checks.harness.curating import command, deposit, searched
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    (node,) = mesh.nodes("lab")
    log = Path(node["data_dir"], "log")

    def listed():
        return until("a list", lambda: (reply := mesh.at_lab(0, "/v1/deposits?confirmed=true"))[0] == 200 and not reply[1].get("unsettled") and reply[1], 60)

    need("the deposit", deposit(mesh, 20))
    own = listed()["deposits"][0]["digest"]
    stop(mesh, *mesh.nodes("directory"))
    need("the replacement fails", not deposit(mesh, 20, "--keep-unidentified", "--replace", "--retry-for", 1))
    for replica in mesh.nodes("directory"):
        start(mesh, replica)
    aside = until("it is set aside", lambda: listed().get("set_aside"))[0]["digest"]
    if "control" in sys.argv:
        stop(mesh, node)
        (log / f"{aside}.deposit").unlink()
        start(mesh, node)
    else:
        need("the withdrawal", command(mesh, "withdraw", aside, "--yes"))
    need("deposit 1 stays", searched(mesh) == [1])
    is_repeated = deposit(mesh, 20)

    stop(mesh, node)
    (log / f"{own}.deposit").unlink()
    start(mesh, node)
    until("it is listed as lost", lambda: listed()["deposits"][0].get("restore"))
    for flags in ((), ("--replace=1", "--digest", own), ("--replace=1", "--digest", own, "--revive", 0)):
        if deposit(mesh, 20, *flags):
            break
    is_restored = within(10, lambda: [row.get("restore") for row in listed()["deposits"]] == [None]) and searched(mesh) == [1]
    print("the repeat gets its receipt:", is_repeated, "and the deposit is restored:", bool(is_restored))
sys.exit(not (is_repeated and is_restored))
