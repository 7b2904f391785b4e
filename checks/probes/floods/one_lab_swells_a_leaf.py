"""promises.md: a leaf "reads at most 4 MB a second of anything but hits" from a lab's node, so that a lab cannot harm those that share it.
A frame is charged only after it has been decoded, and 32 MB of empty `ceilings` decode to 512 MB. A node that dials again for each frame has
several decoded at once, and a leaf of 20 MB grows by gigabytes. Any lab may dial any leaf."""
import re, sys, time
from contextlib import suppress
from pathlib import Path

from checks.harness.member import SEARCH, Link, credentials, keys_of, number
from checks.harness.nodes import setting
from checks.harness.scene import staged
from checks.harness.verdict import until

FRAMES, CEILINGS, MOST_MB = 8, (16 << 20) - 16, 400
with staged("--labs", 2) as mesh:
    lab, leaves = mesh.nodes("lab")[1], mesh.nodes("aggregator")
    key, address = credentials(keys_of(mesh, lab)), setting(lab, "leaves")[0]
    peaks = lambda: [int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10 for node in leaves]
    mesh.kill(lab)
    version = until("the lab's key is accepted", lambda: Link(address, key, SEARCH).receive())[:1]  # A frame of another is not decoded.
    before, frame = peaks(), version + b"\x00\x01\x00\x00\x00" + number(CEILINGS) + b"\x00\x00" * CEILINGS
    for _ in range(FRAMES):
        with suppress(OSError):
            link = Link(address, key, SEARCH, timeout=3)
            link.send(frame)
            time.sleep(0.02)
    time.sleep(3)
    grown = max(after - earlier for after, earlier in zip(peaks(), before))
    print(f"the leaf held {max(before)} MB at most, and then grew by {grown} MB")
sys.exit(grown > MOST_MB)
