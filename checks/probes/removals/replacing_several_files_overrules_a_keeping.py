"""TS2. "A command notes how the lab stands when it begins.
If its deposit is replaced, withdrawn, kept or corrected after that, the lab changes nothing" (replacing.md).

Two libraries are deposited with their unlabelled spectra. `deposit a.mgf b.mgf --replace` then begins to replace both with their labelled spectra alone.
While its first file is on its way, a curator keeps the deposit of b.mgf, which is confirmed. That deposit must stay. There is no fault.

With `control`, the command has the two files in the other order."""
import subprocess
import sys
import threading

from checks.harness.curating import command
from checks.harness.machine import BINARY
from checks.harness.relays import Relay, hang_up
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.verdict import need, until

has_begun, may_go = threading.Event(), threading.Event()


class Slow(Relay):
    """It only stands for the time that the first file takes."""

    def carry(self, way, source, sink):
        try:
            while data := source.recv(1 << 16):
                if not way and data.startswith(b"POST /v1/deposits"):
                    has_begun.set()
                    may_go.wait()
                sink.sendall(data)
        except OSError:
            pass
        hang_up(source, sink)


with staged("--labs", 1) as mesh:
    lab, files = mesh.layout["labs"][0], [mesh.folder / "a.mgf", mesh.folder / "b.mgf"]
    for first, file in zip((100, 200), files, strict=True):
        file.write_text(library(range(first, first + 10)) + "".join(mgf(peptide_number(scan)) for scan in range(first + 10, first + 12)))
    need("the deposits", command(mesh, "deposit", *files, "--keep-unidentified"))
    relay = Slow(lab["deposit_url"].removeprefix("http://"))
    replacing = mesh.spawn([BINARY, "deposit", *files[::-1 if "control" in sys.argv else 1], "--skip-invalid", "--replace",
                            "--url", f"http://{relay.address}", "--token", lab["token"]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need("the command has begun", has_begun.wait(30))
    need("the keeping", command(mesh, "deposit", files[1], "--keep-unidentified", "--replace"))
    may_go.set()
    print("the first command:", replacing.communicate(timeout=90)[0].replace(f"{mesh.folder}/", ""), "exit", replacing.returncode)
    rows = until("a list", lambda: (reply := mesh.at_lab(0, "/v1/deposits?confirmed=true"))[0] == 200 and reply[1])["deposits"]
    print([(row["deposit"], row["spectra"], row["retired"], row.get("replaced_by")) for row in rows])
    need("a.mgf is replaced", rows[0]["retired"])
sys.exit(rows[1]["retired"])
