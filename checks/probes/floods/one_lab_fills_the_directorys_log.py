"""privacy.md: the worst that a lab can do to the directory is to "fill its share, about a million records".
Here a member sends 100 requests of 16 KB, all of which are refused and record nothing. Each is expanded to 6 MB and kept in every
replica's log, in memory and on disk, and the log is cut only after 20,000 entries: at about 125 GB.
If those do no harm, it repeats 100 times a request that is accepted, and that records nothing after the first time."""
import os, sys, time

from checks.harness.member import ALL_BINS, DIRECTORY, Link, credentials, deposit_page, keys_of, new_deposit, replicas_of, restore
from checks.harness.nodes import disk_mb, resident_mb
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

REQUESTS, MOST_MB = 100, 200
with staged("--labs", 2) as mesh:
    replicas, address, key = mesh.nodes("directory"), replicas_of(mesh)[0], credentials(keys_of(mesh, mesh.nodes("lab")[1]))
    link = Link(address, key, DIRECTORY, timeout=20)
    until("the lab's certificate may read its own records", lambda: link.call(deposit_page())[0])
    before = [(resident_mb(node), disk_mb(node)) for node in replicas]
    # The directory refuses those that are numbered from 1,000,000.
    for first in [1] if sys.argv[1:] == ["accepted"] else [1_000_000, 1]:
        request = restore(first, [new_deposit(os.urandom(32), bins=ALL_BINS) for _ in range(128)])
        accepted, began = 0, time.monotonic()
        for _ in range(REQUESTS):
            try:
                accepted += link.call(request)[0]
            except OSError:
                try:
                    link = Link(address, key, DIRECTORY, timeout=20)
                except OSError:
                    break
            if time.monotonic() > began + 60:
                break
        print(f"the lab sent up to {REQUESTS * len(request) / 1e6:.1f} MB in {time.monotonic() - began:.1f} s; {accepted} requests were accepted")
        time.sleep(10)
        growth = [(resident_mb(node) - memory, disk_mb(node) - disk) for node, (memory, disk) in zip(replicas, before)]
        for node, (memory, disk) in zip(replicas, growth):
            print(f"10 s later, {node['name']} holds {memory} MB more memory and {disk} MB more on disk")
        if max(map(max, growth)) > MOST_MB:
            break
    print("another lab's deposit:", status := mesh.deposit(0, entry("PEPTIDEWWK")))
sys.exit(max(map(max, growth)) > MOST_MB or status != 201)
