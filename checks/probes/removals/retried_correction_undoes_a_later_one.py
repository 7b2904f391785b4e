"""TS1. A correction "never undoes a later one that was confirmed" (context.md).

`lab context 1 --disease Ebola` takes effect, but its reply is held up. A curator sees the disease in the list, and removes it, which is confirmed.
The first command's connection then breaks, so it tries again. The disease must stay removed.

With `control`, the reply is delivered late and not lost."""
import subprocess
import sys
import threading
import time

from checks.harness.curating import command
from checks.harness.machine import BINARY
from checks.harness.relays import Relay, hang_up
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until

has_reply, may_go = threading.Event(), threading.Event()


class LosesOneReply(Relay):
    is_put = False

    def carry(self, way, source, sink):
        try:
            while data := source.recv(1 << 16):
                self.is_put |= not way and data.startswith(b"PUT ")
                if way and self.is_put and not has_reply.is_set():
                    has_reply.set()
                    may_go.wait()
                    if "control" not in sys.argv:
                        break
                sink.sendall(data)
        except OSError:
            pass
        hang_up(source, sink)


with staged("--labs", 1) as mesh:
    def context():
        return until("a list", lambda: (reply := mesh.at_lab(0, "/v1/deposits?confirmed=true"))[0] == 200 and reply[1])["deposits"][0]["context"]

    lab = mesh.layout["labs"][0]
    (file := mesh.folder / "run.mgf").write_text(library(range(1, 21)))
    need("the deposit", command(mesh, "deposit", file, "--tissue", "plasma"))
    relay = LosesOneReply(lab["deposit_url"].removeprefix("http://"))
    first = mesh.spawn([BINARY, "lab", "context", 1, "--disease", "Ebola", "--url", f"http://{relay.address}", "--token", lab["token"]],
                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need("the first correction takes effect", has_reply.wait(30) and "disease" in context())
    need("the second correction", command(mesh, "lab", "context", 1, "--disease", "") and "disease" not in context())
    may_go.set()
    print("the first command:", first.communicate(timeout=90)[0].strip(), "- exit", first.returncode)
    time.sleep(11)
    print("the context:", last := context())
    print("a hit:", mesh.search([spectrum_of(peptide_number(1))], deadline_ms=3000)[1]["results"][0]["hits"][:1])
sys.exit("disease" in last)
