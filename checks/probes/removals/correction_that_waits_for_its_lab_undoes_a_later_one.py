"""CH5. A correction "never undoes a later one that was confirmed" (context.md).

A curator's line to the lab is down, so `lab context 1 --disease Ebola` waits for it. The disease is removed from another machine, which is confirmed.
Then the line is back. The disease must stay removed.

With `control`, the line goes down only after the command's first question."""
import subprocess
import sys

from checks.harness.curating import command
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need, until
from checks.probes.kits.broken_line import Line

with staged("--labs", 1) as mesh:
    lab = mesh.layout["labs"][0]
    (file := mesh.folder / "run.mgf").write_text(library(range(1, 21)))
    need("the deposit", command(mesh, "deposit", file, "--tissue=plasma", "--disease=malaria"))
    line = Line(lab["deposit_url"].removeprefix("http://"))
    first = mesh.spawn([BINARY, "lab", "context", 1, "--disease=Ebola", "--url", f"http://{line.address}", "--token", lab["token"]],
                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until("the command has begun", lambda: line.breaks)
    need("the later correction", command(mesh, "lab", "context", 1, "--disease="))
    line.is_down = False
    print("the first command:", first.communicate(timeout=90)[0], "exit", first.returncode)
    rows = until("a list", lambda: (reply := mesh.at_lab(0, "/v1/deposits?confirmed=true"))[0] == 200 and reply[1])["deposits"]
sys.exit("disease" in rows[0]["context"])
