"""Scenes in which a lab's machine is slow, or its disk decays while it runs."""

import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from .control import Control
from .faults import CALM_SECONDS

THROTTLE = """import os, signal, sys, time
while os.getppid() == int(sys.argv[2]):
    os.kill(int(sys.argv[1]), signal.SIGSTOP); time.sleep(0.25)
    os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(0.0003)"""


class SlowLabs(Control):
    @contextmanager
    def throttled(self, node):
        process = subprocess.Popen([sys.executable, "-c", THROTTLE, str(self.mesh.nodes[node]["pid"]), str(os.getpid())])
        yield
        process.kill()
        process.wait()
        self.mesh.signal(node, signal.SIGCONT)

    def slow_lab(self):
        """One lab's links, and then its processor, are far too slow for the load. Nobody else may pay for it."""
        lab = "lab-0007"
        nodes = self.mesh.named("lab", lab)
        for kind in ("link", "processor"):
            start, outcomes = self.record.now(), []
            with self.faults.slow_link(nodes, 0.05) if kind == "link" else self.throttled(nodes[0]):
                while self.record.now() < start + 20:
                    self.load.spawn(lambda: outcomes.append(self.search("client", [])))
                    time.sleep(0.25)
                span = [start + 5, self.record.now()]
            self.note_fault("slow", start, nodes)
            time.sleep(CALM_SECONDS)
            reasons = [each["body"]["coverage"]["missing"].get(lab) for each in outcomes if each["status"] == 200]
            self.expect("L6", f"batches refused beside a slow {kind}", len(outcomes) - len(reasons), 0)
            self.record.note("scene", kind="slow_lab", slow=kind, provoked=any(reasons), span=span,
                             without_waiting=kind == "link", reasons={str(each): reasons.count(each) for each in set(reasons)})

    def decay(self):
        """A running lab's index files are changed, cut short and deleted. It is no fault: the lab is owed throughout."""
        node, start = self.mesh.named("lab", "lab-0007")[0], self.record.now()
        folder = Path(self.mesh.nodes[node]["data_dir"]) / "index"
        for harm in ("changed", "cut short", "deleted"):
            path = max(folder.glob("*.segment"), key=lambda path: path.stat().st_size)
            whole = path.read_bytes()
            with open(path, "r+b") as file:
                if harm == "changed":
                    file.seek(len(whole) // 3)
                    file.write(self.rng.randbytes(len(whole) // 3))
                elif harm == "cut short":
                    file.truncate(len(whole) // 10)
                else:
                    path.unlink()
            # A merge may replace the file instead. The next start shows whether all is there.
            time.sleep(6)
            self.expect("I1", f"an index file that was {harm} is mended",
                        not path.exists() or path.read_bytes() == whole, True)
        repaired, span = self.metric(node, "index_files_repaired_total"), [start, self.record.now()]
        self.expect("I1", "the next start finds damage", self.starts_with_damage(node, "crash"), False)
        would_tell = self.starts_with_damage(node, "bad_index")
        self.record.note("scene", kind="decay", provoked=bool(repaired) and would_tell, repaired=repaired, span=span,
                         never={"lab-0007": ["behind", "damaged"]})

    def starts_with_damage(self, node, fault):
        log = self.mesh.folder / f"{node}.log"
        seen = log.stat().st_size if log.exists() else 0
        self.faults.strike(fault, [node], 0.2, self.rng)
        time.sleep(CALM_SECONDS)
        return any(b'"WARN"' in line and b"index" in line for line in log.read_bytes()[seen:].splitlines())
