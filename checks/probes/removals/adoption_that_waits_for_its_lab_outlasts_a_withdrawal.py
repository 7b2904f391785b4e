"""TS8. "A confirmed withdrawal has ended every revival that began before it." "A command notes how the lab stands when it begins" (replacing.md).

A file with scans of withdrawn deposit 1 is set aside. A curator's line to the lab is down, so `lab settle --adopt --revive 1` waits for it.
The revival is called off from another machine by withdrawing deposit 1 again, which is confirmed. Then the line is back. The scans must stay withdrawn.

With `control`, the line goes down only after the command's first questions."""
import subprocess
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.machine import BINARY
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until
from checks.probes.kits.broken_line import Line

with staged("--labs", 1) as mesh:
    lab = mesh.layout["labs"][0]
    until("the deposit", lambda: mesh.deposit(0, library(range(1, 21)).encode()) == 201)
    stop(mesh, *mesh.nodes("directory"))
    need("the second upload gets 503", mesh.deposit(0, library(range(1, 31)).encode()) == 503)
    for replica in mesh.nodes("directory"):
        start(mesh, replica)
    until("it is set aside", lambda: (mesh.at_lab(0, "/v1/deposits?confirmed=true")[1] or {}).get("set_aside"), 60)
    need("the withdrawal", command(mesh, "withdraw", 1, "--yes"))
    line = Line(lab["deposit_url"].removeprefix("http://"))
    adopting = mesh.spawn([BINARY, "lab", "settle", "--adopt", "--revive", 1, "--url", f"http://{line.address}", "--token", lab["token"]],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until("the command has begun", lambda: line.breaks)
    time.sleep(2)
    need("the repeated withdrawal", command(mesh, "withdraw", 1, "--yes"))
    line.is_down = False
    print("the adoption:", adopting.communicate(timeout=90)[0], "exit", adopting.returncode)
    time.sleep(11)
    print("scan 1 is searched in:", found := searched(mesh))
sys.exit(bool(found))
