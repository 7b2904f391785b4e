"""TS3. "A command notes how the lab stands when it begins.
If its deposit is replaced, withdrawn, kept or corrected after that, the lab changes nothing" (replacing.md).

A curator's line to the lab is down, so `deposit --replace=1` waits for it. Meanwhile deposit 1 is kept from another machine, which is confirmed.
Then the line is back. The deposit must stay. With `correction`, the command gives a disease, and the other machine removes the disease instead.
With `replacement`, the command is a bare `--replace` of deposit 1's own files, and the other machine replaces that by deposit 2, which must stay.

Without either argument, all three are played. With `control`, the line goes down only after the command's first questions."""
import subprocess
import sys
import time

from checks.harness.curating import command
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.verdict import need, until
from checks.probes.kits.broken_line import Line


def is_overruled(mesh, case):
    lab, file = mesh.layout["labs"][0], mesh.folder / "a.mgf"
    corrects, replaces = case == "correction", case == "replacement"
    file.write_text(library(range(10)) + "".join(mgf(peptide_number(scan)) for scan in range(10, 12)))
    need("the deposit", command(mesh, "deposit", file, "--skip-invalid" if replaces else "--keep-unidentified", "--disease=Ebola", "--tissue=plasma"))
    line = Line(lab["deposit_url"].removeprefix("http://"))
    replacing = mesh.spawn([BINARY, "deposit", file, "--skip-invalid", "--replace" if replaces else "--replace=1",
                            *["--disease=Ebola", "--tissue=serum"] * corrects,
                            "--url", f"http://{line.address}", "--token", lab["token"]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until("the command has begun", lambda: line.breaks)
    time.sleep(2)
    later = ("lab", "context", 1, "--disease=") if corrects else ("deposit", file, "--keep-unidentified", "--replace")
    need("the later change", command(mesh, *later))
    line.is_down = False
    print("the first command:", replacing.communicate(timeout=90)[0].replace(f"{mesh.folder}/", ""), "exit", replacing.returncode)
    rows = until("a list", lambda: (reply := mesh.at_lab(0, "/v1/deposits?confirmed=true"))[0] == 200 and reply[1])["deposits"]
    print([(row["deposit"], row["spectra"], row["retired"], row.get("context")) for row in rows])
    return any("disease" in row["context"] for row in rows if not row["retired"]) if corrects else rows[replaces]["retired"]


faults = 0
for case in [it for it in ("correction", "replacement") if it in sys.argv] or ["keeping", "correction", "replacement"]:
    with staged("--labs", 1) as mesh:
        faults += is_overruled(mesh, case)
sys.exit(bool(faults))
