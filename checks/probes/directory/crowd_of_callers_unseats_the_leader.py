"""promises.md: "Five seconds after a fault ends, its labs are covered again, if the directory has a majority." A whole restart is such a fault.

The three replicas share one core with eight busy programs, as they share their machines with nodes that are starting. 900 connections then reach each of
them at once, with the keys of gateways and aggregators, and keep asking for its status. Raft's own messages wait behind those calls, so the directory
loses its leader. With `control` the core is as busy, and 9 connections come."""
import os
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing import Process
from pathlib import Path

from checks.harness.member import DIRECTORY, STATUS, Link, credentials, keys_of, replicas_of
from checks.harness.nodes import all_well, directory_metric
from checks.harness.scene import staged
from checks.harness.verdict import need

SECONDS, CALLS_AT_ONCE, CONNECTIONS_PER_KEY = 20, 64, 2 if "control" in sys.argv else 150
shared_core, *other_cores = sorted(os.sched_getaffinity(0))


def keep_busy(end):
    os.sched_setaffinity(0, [shared_core])
    while time.monotonic() < end:
        pass


def crowd(address, folder, end):
    """The connections of one key to one replica."""
    key = credentials(folder)
    with suppress(OSError), ThreadPoolExecutor(CONNECTIONS_PER_KEY) as threads:
        links = list(threads.map(lambda _: Link(address, key, DIRECTORY, timeout=SECONDS), range(CONNECTIONS_PER_KEY)))
        while time.monotonic() < end:
            for link in links:
                link.ask(*[STATUS] * CALLS_AT_ONCE)
            for link in links:
                for _ in range(CALLS_AT_ONCE):
                    link.receive()


need("there are cores for the callers", other_cores)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with staged("--labs", 1) as mesh:
    replicas, members = mesh.nodes("directory"), [*mesh.nodes("gateway"), *mesh.nodes("aggregator")][:6]
    need("six members have keys", len(members) == 6)
    all_well(replicas)
    before = max(directory_metric(replica, "term") for replica in replicas)
    for thread in (thread for replica in replicas for thread in Path(f"/proc/{replica['pid']}/task").iterdir()):
        with suppress(OSError):
            os.sched_setaffinity(int(thread.name), [shared_core])
    os.sched_setaffinity(0, other_cores)
    end = time.monotonic() + SECONDS
    programs = [Process(target=keep_busy, args=(end,)) for _ in range(8)]
    programs += [Process(target=crowd, args=(address, keys_of(mesh, member), end)) for address in replicas_of(mesh) for member in members]
    for program in programs:
        program.start()
    time.sleep(SECONDS)
    for program in programs:
        program.kill()
    all_well(replicas)
    after = max(directory_metric(replica, "term") for replica in replicas)
    print(f"the term went from {before} to {after}")
sys.exit(after != before)
