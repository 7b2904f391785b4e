"""privacy.md: the worst that a lab can do to the directory is to "fill its share"; its calls are limited "so that no lab crowds the others out".
A call stops counting once its reply is made, and the reply then waits in memory. A member that asks for its own list of 1,024 deposits and
hardly reads holds over 100 MB on each connection. It may open 256 to each replica, which is 30 GB; this opens 12."""
import os, sys, time
from contextlib import suppress

from checks.harness.member import DIRECTORY, Link, credentials, deposit_page, keys_of, new_deposit, replicas_of, restore
from checks.harness.nodes import resident_mb
from checks.harness.scene import staged
from checks.harness.verdict import until

CONNECTIONS, CALLS, MOST_MB = 12, 352, 400
with staged("--labs", 2) as mesh:
    replica, address, lab = mesh.nodes("directory")[0], replicas_of(mesh)[0], mesh.nodes("lab")[1]
    key = credentials(keys_of(mesh, lab))
    mesh.kill(lab)
    link = Link(address, key, DIRECTORY)
    for first in range(1, 1025, 128):
        request = restore(first, [new_deposit(os.urandom(32), os.urandom(288)) for _ in range(128)])
        until("the lab records 1,024 deposits", lambda: link.call(request)[0])
    before, links, began, most = resident_mb(replica), [], time.monotonic(), 0

    def sip():
        """Just enough that the kernel does not give the connection up."""
        for each in links:
            with suppress(OSError):
                each.read(128 << 10)

    sipped = time.monotonic()
    with suppress(OSError):
        for _ in range(CONNECTIONS):
            fresh = Link(address, key, DIRECTORY, timeout=0.5)
            with suppress(OSError):
                for _ in range(CALLS // 16):
                    fresh.ask(*[deposit_page()] * 16)
                    time.sleep(0.05)
            links.append(fresh)
            if time.monotonic() > sipped + 2:
                sip()
                sipped = time.monotonic()
            most = max(most, resident_mb(replica) - before)
    for _ in range(6):
        time.sleep(2), sip()
    held = resident_mb(replica) - before
    print(f"{len(links)} connections: the replica grew by up to {most} MB, and 12 s later still holds {held} MB more")
sys.exit(max(most, held) > MOST_MB)
