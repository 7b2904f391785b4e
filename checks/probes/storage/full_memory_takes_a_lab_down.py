"""LIV-6, LIV-3: a lab whose library outgrows its memory should refuse the next deposit and go on answering, as it does with a full disk.

All nodes of a lab get the same limit, and are restarted 1 s after they end, as by the systemd unit. Curators deposit until ten files in a row fail.
No node may die, and the lab must then be covered, and again after a restart. `ulimit_d` has the kernel refuse allocations. `killed` kills a node whose resident
memory passes the limit, as a container or a full machine does; the limit is shown to it as RLIMIT_RSS. With CONTROL=1 the limit is ten times as high."""
import os
import resource
import subprocess
import threading
import time
from collections import Counter
from checks.harness.bulk_spectra import write_mgf
from checks.harness.machine import CONTROL
from checks.harness.nodes import health
from checks.harness.processes import memory_mb
from checks.harness.scene import end_node, staged
from checks.harness.spectra import entry
from checks.harness.users import await_complete
from checks.harness.verdict import judge, until

LIMIT_MB, NODES = 2500 if CONTROL else 250, int(os.environ.get("NODES", 3))


def outgrow(kind):
    with staged("--labs", 1, "--lab-replicas", NODES) as mesh:
        over, deaths, running = threading.Event(), Counter(), {}

        def supervise(node):
            while not over.is_set():
                running[node["name"]] = process = subprocess.Popen(
                    node["argv"], stderr=subprocess.DEVNULL, preexec_fn=lambda: resource.setrlimit(kind, (LIMIT_MB << 20,) * 2)
                )
                while process.poll() is None:
                    if over.wait(0.01) or memory_mb(process.pid, "RssAnon") > LIMIT_MB:
                        process.kill()
                deaths[process.returncode] += 1
                over.wait(1)

        def watch(when):
            seen = Counter()
            for _ in range(60):
                hits, coverage = mesh.ask("PEPTIDEWWK")
                seen["covered" if hits else coverage["missing"].get("lab-0000", "refused")] += 1
                time.sleep(0.2)
            print(f"{when}: {dict(seen)}; exits so far {dict(deaths)}; /healthz {[health(node)[0] for node in mesh.nodes('lab')]}", flush=True)
            return seen["covered"] < 57 and f"{when} the lab was covered in {seen['covered']} of 60 answers"

        for node in mesh.nodes("lab"):
            end_node(node)
        threads = [threading.Thread(target=supervise, args=[node]) for node in mesh.nodes("lab")]
        try:
            for thread in threads:
                thread.start()
            await_complete(mesh)
            until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
            statuses = []
            while len(statuses) < 130 and (len(statuses) < 10 or 201 in statuses[-10:]):
                statuses.append(mesh.deposit(0, write_mgf(mesh.folder / "next.mgf", 10_000, len(statuses), peaks=50).read_bytes()))
                time.sleep(0 if statuses[-1] == 201 else 2)
            print("deposits of 10,000 spectra:", dict(Counter(statuses)), flush=True)
            first = watch("once the deposits had stopped")
            for process in running.values():
                process.terminate()
            time.sleep(10)
            second = watch("10 s after a restart")
            crashes = sum(count for status, count in deaths.items() if status)
            return first or second or crashes and f"nodes died {crashes} times" or None
        finally:
            over.set()
            for thread in threads:
                thread.join()


def ulimit_d():
    return outgrow(resource.RLIMIT_DATA)


def killed():
    return outgrow(resource.RLIMIT_RSS)


judge(ulimit_d, killed)
