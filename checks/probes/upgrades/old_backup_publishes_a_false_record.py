"""SAV-4, F562: the number on a receipt never changes its content, even through a restore of the directory.
Under the binary in SPECTRAMESH_OLD, the directory's leader is cut off, logs one node's deposit, and is frozen with its clocks. The lab's other node gets that
number from the next leader. The old one wakes and logs a `Publish` for it. The binary in SPECTRAMESH then goes on from a copy of its folder.
If the lab reports the number as disputed, its operator settles that by the receipt. Needs `cc`."""
import math, os, shutil, signal, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import set_faults, with_shiftable_clocks
from checks.harness.folders import copy_folder
from checks.harness.machine import BINARY
from checks.harness.nodes import all_well, health, leader_of
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import peptide_entry
from checks.harness.users import at_node
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names the binary of the earlier release", OLD := os.environ.get("SPECTRAMESH_OLD"))


def part(mesh, *pairs):
    cuts = [(one["name"], other["name"]) for pair in pairs for one, other in (pair, pair[::-1])]
    set_faults(mesh, "".join(f'[[cuts]]\nfrom = ["{one}"]\nto = ["{other}"]\n' for one, other in cuts))


def receipt(mesh, node, nth):
    return until("a receipt", lambda: (at_node(mesh, node, "/v1/deposits?name=run.mgf", peptide_entry(nth * 1111)[2], timeout=10)[1] or {}).get("deposit"))


def digest_of(mesh, node, number):
    return next(row["digest"] for row in at_node(mesh, node, "/v1/deposits?confirmed=true")[1]["deposits"] if row["deposit"] == number)


with staged("--labs", 1, "--lab-replicas", 2, "--network-faults", binary=OLD) as mesh:
    replicas, (near, far) = mesh.nodes("directory"), mesh.nodes("lab")
    for place, node in enumerate(replicas):
        replicas[place], shift_clocks = with_shiftable_clocks(mesh, node["name"])
        all_well(replicas)
        # So each replica has clocks of its own, and only the leader's are shifted.
        (mesh.folder / "shift").rename(mesh.folder / f"shift-{node['name']}")
    time.sleep(1.5)
    leader = leader_of(replicas)
    (mesh.folder / f"shift-{leader['name']}").rename(mesh.folder / "shift")
    followers = [node for node in replicas if node is not leader]
    apart = [(far, leader), *[(near, node) for node in followers]]
    part(mesh, *apart)
    time.sleep(0.3)
    receipt(mesh, near, 1), receipt(mesh, far, 2)
    time.sleep(0.5)

    part(mesh, *apart, *[(leader, node) for node in followers])
    time.sleep(0.15)
    with ThreadPoolExecutor(2) as pool:
        held, taken = pool.submit(receipt, mesh, near, 3), pool.submit(receipt, mesh, far, 4)
        time.sleep(0.2)
        os.kill(leader["pid"], signal.SIGSTOP)
        frozen_at = time.monotonic()
        taken.result()
        seconds = math.ceil(time.monotonic() - frozen_at + 0.2)
        time.sleep(frozen_at + seconds + 0.02 - time.monotonic())
        shift_clocks(-seconds, -seconds)
        os.kill(leader["pid"], signal.SIGCONT)
        time.sleep(1)
        copy_folder(leader["data_dir"], mesh.folder / "backup")
        part(mesh)
        numbers = [held.result(), taken.result()]
    saved = digest_of(mesh, far, min(numbers))

    nodes = [*replicas, near, far, *mesh.nodes("aggregator"), *mesh.nodes("gateway")]
    stop(mesh, *nodes)
    for node in replicas:
        shutil.rmtree(node["data_dir"])
        copy_folder(mesh.folder / "backup", node["data_dir"])
    for node in nodes:
        node["argv"] = [BINARY, *node["argv"][-3:]]
        start(mesh, node)
    all_well(replicas)
    time.sleep(5)
    if f"the number {min(numbers)} " in health(near)[1]:
        print(health(near)[1].strip(), mesh.run("lab", "settle", min(numbers), "--keep", saved, "--lab", near["lab"]).stdout, sep="\n")
    again = [receipt(mesh, near, nth) for nth in (3, 4)]
    print(f"the receipts: {numbers}; after the restore: {again}")
sys.exit(again != numbers)
