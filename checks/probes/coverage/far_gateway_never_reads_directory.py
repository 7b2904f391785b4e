"""promises.md: "A fault may make an answer slower or partial", and no document asks for a fast link. But a gateway that is far
behind asks for pages of 8 MB, gives each 12 s, and never falls back to small ones. So below 5.6 Mbit/s to the replicas (as over a far,
lossy path without BBR) a gateway that starts in a mesh of over 170 full labs asks for the same page for ever, and refuses every search."""
import os, socket, struct, subprocess, sys, time
sys.dont_write_bytecode = True
from checks.probes.kits.scene import BINARY, call, staged
from checks.probes.kits.replica_tools import Caller, admin, all_well, give_up, new_deposit, record, setting, sized, start, stop, within


def scattered_bins():
    """Half of all bins, as Roaring's six plain bitmaps: what a full lab sends, and no encoding can shorten."""
    maps = [os.urandom(8192) for _ in range(6)]
    keys = b"".join(struct.pack("<HH", key, bin(int.from_bytes(one, "little")).count("1") - 1) for key, one in enumerate(maps))
    return sized(struct.pack("<II", 12346, 6) + keys + struct.pack("<6I", *range(56, 56 + 6 * 8192, 8192)) + b"".join(maps))


with staged("--labs", 1, "--network-faults") as mesh:
    replicas, gateway = mesh.nodes("directory"), mesh.nodes("gateway")[0]
    with socket.create_server(("127.0.0.1", 0)) as free:
        registrar = f"127.0.0.1:{free.getsockname()[1]}"
    mesh.started.append(subprocess.Popen([BINARY, "admin", "serve", "--listen", registrar, "--mesh", mesh.folder], stderr=subprocess.DEVNULL))
    time.sleep(1)
    for number in range(200):  # each joins, and records a deposit with 48 KB of bins, as a full lab has
        invitation, home = mesh.folder / f"{number}.invitation", mesh.folder / f"joined-{number}"
        admin(mesh.folder, "invite", f"full-{number}", "--registrar", registrar, "--out", invitation)
        subprocess.run([BINARY, "join", invitation, "--dir", home, "--no-start"], capture_output=True)
        keys = next(home.rglob("node.key"), None) or give_up("a lab cannot join")
        if not Caller(keys.parent, setting(replicas[0], "listen")).call(record(new_deposit(os.urandom(32), bins=scattered_bins())))[0]:
            give_up("the directory does not take a lab's record")

    def is_ready_at(mbit_per_s):
        stop(mesh, gateway)
        (mesh.folder / "faults.draft").write_text(f'[[slow_links]]\nnodes = ["{gateway["name"]}"]\nmbit_per_s = {mbit_per_s}\n')
        (mesh.folder / "faults.draft").replace(mesh.folder / "faults.toml")
        time.sleep(2)  # until the replicas have read it
        began = time.monotonic()
        start(mesh, gateway)
        is_ready = within(60, lambda: "lab-0000" in mesh.ask("PEPTIDEWWK")[1]["covered"])
        print(f"at {mbit_per_s} Mbit/s the 10 MB need {79 / mbit_per_s:.0f} s; the gateway {'answers' if is_ready else 'STILL REFUSES'} after {time.monotonic() - began:.0f} s")
        return is_ready

    if not is_ready_at(10.0):
        give_up("the gateway does not answer even at 10 Mbit/s")
    is_ready = is_ready_at(4.0)
sys.exit(not is_ready)
