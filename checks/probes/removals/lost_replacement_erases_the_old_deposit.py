"""W240. deposits.md: "The deposit that it was to replace then stays whole".

A lone node is killed as it writes a replacement's record, and that file is damaged. The old deposit must stay until the command is repeated.
With `control` the file stays whole."""
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.replaced_run import command, deposit, searched
from checks.harness.scene import staged, start
from checks.harness.verdict import need, within


def has_stayed(mesh, pool):
    """Nothing if the kill came after the publication."""
    [node] = mesh.nodes("lab")
    ledger, log = Path(node["data_dir"], "ledger"), Path(node["data_dir"], "log")
    need("the first deposit", deposit(mesh, 20))
    [old] = log.glob("*.deposit")
    time.sleep(1)
    size = ledger.stat().st_size
    replacing = pool.submit(deposit, mesh, 40, "--replace=1", "--retry-for", 1)
    need("the record is written", within(30, lambda: ledger.stat().st_size > size, pause=0))
    os.kill(node["pid"], signal.SIGKILL)
    need("the replacement gets no receipt", not replacing.result())
    if json.loads(mesh.run("status", "--json").stdout.splitlines()[-1])["labs"][0]["retired"]:
        return None
    [new] = set(log.glob("*.deposit")) - {old}
    if "control" not in sys.argv:
        content = bytearray(new.read_bytes())
        content[len(content) // 2] ^= 0xFF
        new.write_bytes(content)
    start(mesh, node)
    time.sleep(15)
    command(mesh, "lab", "deposits")
    is_whole = old.exists() or "control" in sys.argv
    need("the command can be repeated", deposit(mesh, 40, "--replace=1"))
    need("the replacement is searched", within(20, lambda: searched(mesh) == [2]))
    return is_whole


for _ in range(10):
    with staged("--labs", 1) as mesh, ThreadPoolExecutor() as pool:
        if (outcome := has_stayed(mesh, pool)) is not None:
            sys.exit(not outcome)
need("a kill before the publication", False)
