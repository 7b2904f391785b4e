"""limits.md: "One researcher may hold 128 MiB, and all researchers together 384 MiB", and no single client can stop a gateway for the others.

A request's `labs` are counted only after they have been checked, and a name that is unknown waits for a read of the directory until the deadline. Parsed,
the names take seven times their text. The directory has no majority. One researcher sends 120 requests of 1 MiB, each with 170,000 names and a deadline of
20 s. The gateway has twice the memory that all researchers may hold, and is killed beyond that, as in a container. With `control` the bodies are as long,
but have one such name, and blanks."""
import itertools
import string
import sys
import threading
import time

from checks.harness.client import call
from checks.harness.nodes import paused
from checks.harness.processes import is_gone, memory_mb
from checks.harness.scene import staged
from checks.harness.users import fill

LIMIT_MB = 768
NAMES = ",".join('"' + "".join(name) + '"' for name in itertools.islice(itertools.product(string.ascii_letters + string.digits, repeat=3), 170_000))
BODY = '{"spectra":[{"precursor_mz":500,"mz":[200],"intensity":[1]}],"deadline_ms":20000,"labs":[%s]}' % (
    '"aaa"'.ljust(len(NAMES)) if "control" in sys.argv else NAMES
)

with staged("--labs", 1, "--guarded", "--set", "gateway.threads=4") as mesh:
    fill(mesh)
    gateway, peak, statuses = mesh.nodes("gateway")[0], 0, []
    send = lambda: statuses.append(call(mesh.layout["gateways"][0] + "/v1/search", mesh.token(0), BODY.encode())[0])
    senders = [threading.Thread(target=send) for _ in range(120)]
    with paused(*mesh.nodes("directory")[:2]):
        time.sleep(3)
        for sender in senders:
            sender.start()
        while any(sender.is_alive() for sender in senders):
            if (peak := max(peak, memory_mb(gateway["pid"], "RssAnon"))) > LIMIT_MB:
                mesh.kill(gateway)
            time.sleep(0.005)
    print(f"the requests got {sorted(set(statuses))}; the gateway took {peak} MB, and is {'dead' if is_gone(gateway['pid']) else 'alive'}")
    sys.exit(is_gone(gateway["pid"]))
