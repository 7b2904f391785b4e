"""A replacement of deposit 1 that gets no receipt, and stays on one node."""

import time
from pathlib import Path

from checks.harness.curating import deposit
from checks.harness.nodes import Node
from checks.harness.scene import Scene, stop
from checks.harness.verdict import need, until


def abandon(mesh: Scene, first: Node, *others: Node) -> None:
    """The peers can take no file for a moment, so a wrong table stays on the first node alone. That one is then stopped."""
    until("all nodes have the deposit", lambda: all(any(Path(it["data_dir"], "log").glob("*.deposit")) for it in [first, *others]))
    time.sleep(2)
    for drafts in (broken := [Path(it["data_dir"], "drafts") for it in others]):
        drafts.rename(drafts.with_name("aside"))
        drafts.touch()
    need("the wrong table gets no receipt", not deposit(mesh, 5, "--replace=1", "--url", first["status_url"], "--retry-for", 1))
    stop(mesh, first)
    for drafts in broken:
        drafts.unlink()
        drafts.with_name("aside").rename(drafts)
