"""deposits.md: a lab of two nodes takes deposits of up to 64 GiB while both are up, and after a 503 "the lab finishes the deposit if it can".
Over a healthy link of 10 Mbit/s between the nodes, a file that takes 25 s to copy is refused after 3 s ("no other answers"): the sender queues up to 32 MB at once, and
waits only 3 s from then for `Kept`. It then starts another copy every 4 s beside those that still run, so on a link that is shared fairly none ever arrives.
Give `control` as an argument for a link without a limit."""
import sys, time

from pathlib import Path
from checks.harness.nodes import config, replace_in_config, until_healthy
from checks.harness.relays import SharedLink
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import bulky_library, entry
from checks.harness.users import at_node
from checks.harness.verdict import within

RATE = None if "control" in sys.argv else 1_250_000
with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    first, second = mesh.nodes("lab")
    stop(mesh, first, second)
    links = []
    for node in (first, second):
        links.append(SharedLink(peer := config(node)["role"]["lab"]["peers"][0], RATE))
        replace_in_config(node, f'"{peer}"', f'"{links[-1].address}"')
        start(mesh, node)
    until_healthy(first, second)
    if at_node(mesh, first, "/v1/deposits?name=small.mgf", entry("PEPTIDEWWK"))[0] != 201:
        sys.exit(2)

    body, began = bulky_library(22_000), time.monotonic()
    status, reply = at_node(mesh, first, "/v1/deposits?name=large.mgf", body, timeout=90)
    size = max(file.stat().st_size for file in Path(first["data_dir"], "log").iterdir())
    print(f"{size / 1e6:.0f} MB in the log, which the link carries in {size / (RATE or 1e9):.0f} s. After {time.monotonic() - began:.0f} s: {status} {reply}")
    is_listed = lambda: len((at_node(mesh, first, "/v1/deposits")[1] or {}).get("deposits", [])) == 2
    has_settled = within(began + 90 - time.monotonic(), is_listed)
    memory = next(line for line in Path(f"/proc/{first['pid']}/status").read_text().splitlines() if line.startswith("VmRSS"))
    print(f"after {time.monotonic() - began:.0f} s: saved {has_settled}; the link has carried {links[0].carried / 1e6:.0f} MB; {' '.join(memory.split())}")
sys.exit(status not in (200, 201))
