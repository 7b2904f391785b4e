"""promises.md: "A fault may make an answer slower or partial", and no document asks for a fast link. But a gateway that is far
behind asks for pages of 8 MB, gives each 12 s, and never falls back to small ones. So below 5.6 Mbit/s to the replicas (as over a far,
lossy path without BBR) a gateway that starts in a mesh of over 170 full labs asks for the same page for ever, and refuses every search."""
import os, struct, subprocess, sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.machine import BINARY
from checks.harness.member import DIRECTORY, Link, blob, credentials, new_deposit, record
from checks.harness.nodes import setting
from checks.harness.ports import free_address
from checks.harness.scene import crash, staged, start
from checks.harness.users import admin
from checks.harness.verdict import unstaged, within


def scattered_bins():
    """Half of all bins, as Roaring's six plain bitmaps: what a full lab sends, and no encoding can shorten."""
    maps = [os.urandom(8192) for _ in range(6)]
    keys = b"".join(struct.pack("<HH", key, bin(int.from_bytes(one, "little")).count("1") - 1) for key, one in enumerate(maps))
    return blob(struct.pack("<II", 12346, 6) + keys + struct.pack("<6I", *range(56, 56 + 6 * 8192, 8192)) + b"".join(maps))


with staged("--labs", 1, "--network-faults") as mesh:
    replicas, gateway = mesh.nodes("directory"), mesh.nodes("gateway")[0]
    registrar = free_address()
    mesh.started.append(subprocess.Popen([BINARY, "admin", "serve", "--listen", registrar, "--mesh", mesh.folder], stderr=subprocess.DEVNULL))
    time.sleep(1)
    for number in range(200):  # each joins, and records a deposit with 48 KB of bins, as a full lab has
        invitation, home = mesh.folder / f"{number}.invitation", mesh.folder / f"joined-{number}"
        admin(mesh.folder, "invite", f"full-{number}", "--registrar", registrar, "--out", invitation)
        subprocess.run([BINARY, "join", invitation, "--dir", home, "--no-start"], capture_output=True)
        keys = next(home.rglob("node.key"), None) or unstaged("a lab cannot join")
        if not Link(setting(replicas[0], "listen"), credentials(keys.parent), DIRECTORY, timeout=20).call(record(new_deposit(os.urandom(32), bins=scattered_bins())))[0]:
            unstaged("the directory does not take a lab's record")

    def is_ready_at(mbit_per_s):
        crash(mesh, gateway)
        set_faults(mesh, slow_links([gateway], mbit_per_s))
        time.sleep(2)  # until the replicas have read it
        began = time.monotonic()
        start(mesh, gateway)
        is_ready = within(60, lambda: "lab-0000" in mesh.ask("PEPTIDEWWK")[1]["covered"])
        print(f"at {mbit_per_s} Mbit/s the 10 MB need {79 / mbit_per_s:.0f} s; the gateway {'answers' if is_ready else 'STILL REFUSES'} after {time.monotonic() - began:.0f} s")
        return is_ready

    if not is_ready_at(10.0):
        unstaged("the gateway does not answer even at 10 Mbit/s")
    is_ready = is_ready_at(4.0)
sys.exit(not is_ready)
