"""sizing.md: "A limit of 300 MB was enough for 5 million spectra", and with full memory "Searches and withdrawals go on [...] To make room, give the node more
memory, or withdraw deposits". MEM-2: "A lab stays within its tightest limit". LIV-6: "No node ends by itself".

A node with `grow_onto_disk` and a limit of 300 MB takes a library of 5 million spectra as one file, and searches it. The curator withdraws it. The node then
hashes the whole deposit in memory, dies, and does so again at each start, so the lab's other deposit is never searched again and the withdrawn file stays.
The node is restarted 1 s after it ends, as by the systemd unit. It is killed when its resident memory passes the limit, as in a container, and the limit is
shown to it as RLIMIT_RSS. With `ulimit_d` the kernel refuses allocations beyond 450 MB instead.
With `control` the same spectra come in ten files, and all ten are withdrawn. It needs 5 GB of disk."""
import resource
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from checks.harness.processes import memory_mb
from checks.harness.scene import end_node, staged
from checks.harness.spectra import entry
from checks.harness.verdict import need, until

from checks.probes.kits.large_library_kit import upload

KIND, LIMIT_MB = (resource.RLIMIT_DATA, 450) if "ulimit_d" in sys.argv else (resource.RLIMIT_RSS, 300)
FILES, PIECES = 10 if "control" in sys.argv else 1, 50

with staged("--labs", 1, "--set", "lab.grow_onto_disk=true") as mesh:
    node, lab, over, deaths = mesh.node("lab-0000"), mesh.layout["labs"][0], threading.Event(), Counter()

    def supervise():
        while not over.is_set():
            process = subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL, preexec_fn=lambda: resource.setrlimit(KIND, (LIMIT_MB << 20,) * 2))
            while process.poll() is None:
                if over.wait(0.01) or memory_mb(process.pid, "RssAnon") > LIMIT_MB:
                    process.kill()
            deaths[process.returncode] += not over.is_set()
            over.wait(1)

    end_node(node)
    (supervisor := threading.Thread(target=supervise)).start()
    try:
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        receipts = []
        for first in range(0, PIECES, PIECES // FILES):
            def saved(first=first):
                status, receipt = upload(lab["deposit_url"], lab["token"], range(first, first + PIECES // FILES))
                return status in (200, 201) and receipt
            receipts.append(until("the library is saved", saved, 60))
        time.sleep(10)
        need("the lab is searched, and its node has not died", mesh.ask("PEPTIDEWWK")[0] and not deaths)
        for receipt in receipts:
            until("the withdrawal is confirmed", lambda receipt=receipt: mesh.at_lab(0, f"/v1/deposits/{receipt['deposit']}", method="DELETE")[0] == 200, 60)
        time.sleep(30)
        seen = Counter()
        for _ in range(60):
            hits, coverage = mesh.ask("PEPTIDEWWK")
            seen["covered" if hits else coverage["missing"].get("lab-0000", "refused")] += 1
            time.sleep(1)
        left = sum(Path(node["data_dir"], "log", receipt["digest"] + ".deposit").exists() for receipt in receipts)
        print(f"30 to 90 s after the withdrawal: {dict(seen)}; the node's exits: {dict(deaths)}; withdrawn files still in log/: {left}")
    finally:
        over.set()
        supervisor.join()
sys.exit(bool(sum(deaths.values()) or left or seen["covered"] < 57))
