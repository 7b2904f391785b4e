"""Faults of the network, in a mesh that was started with --network-faults, and of one node's clocks or disk."""

import json
import struct
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from .machine import compile_shim
from .nodes import Node
from .scene import Scene, start, stop

Side = Sequence[Node | str]
"""Nodes, or their names."""


def names_of(side: Side) -> str:
    return json.dumps([node if isinstance(node, str) else node["name"] for node in side])


def cut_one_way(senders: Side, receivers: Side) -> str:
    return f"[[cuts]]\nfrom = {names_of(senders)}\nto = {names_of(receivers)}\n"


def cuts(some: Side, others: Side) -> str:
    return cut_one_way(some, others) + cut_one_way(others, some)


def slow_links(nodes: Side, mbit_per_s: float) -> str:
    return f"[[slow_links]]\nnodes = {names_of(nodes)}\nmbit_per_s = {mbit_per_s}\n"


def write_faults(folder: Path, text: str) -> None:
    """In one step, so that no node reads half of it."""
    (draft := folder / "faults.new").write_text(text)
    draft.replace(folder / "faults.toml")


def set_faults(mesh: Scene, text: str = "") -> None:
    """These take the place of all earlier ones."""
    write_faults(mesh.folder, text)


def cut_off(mesh: Scene, some: Side, others: Side) -> None:
    set_faults(mesh, cuts(some, others))


def part(mesh: Scene, *pairs: tuple[Side, Side]) -> None:
    set_faults(mesh, "".join(cuts(*pair) for pair in pairs))


def with_shiftable_clocks(mesh: Scene, name: str) -> tuple[Node, Callable[..., None]]:
    """Restarts a node. Returns it, and a function that shifts the clocks of all nodes so restarted by whole seconds."""
    shim, dial, node = compile_shim(mesh.folder, "shifted_clocks"), mesh.folder / "shift", mesh.node(name)

    def shift_clocks(monotonic: int = 0, wall: int = 0, boot: int = 0) -> None:
        with dial.open("r+b") as file:  # Truncating it would kill the nodes that have mapped it.
            file.write(struct.pack("lll", monotonic, wall, boot))

    dial.touch()
    shift_clocks()
    mesh.kill(node)
    time.sleep(0.5)
    node["argv"] = ["env", f"LD_PRELOAD={shim}", f"CLOCK_SHIFT={dial}", *node["argv"]]
    mesh.restart(node)
    return node, shift_clocks


def with_disk_that_can_hang(mesh: Scene, node: Node) -> Path:
    """Restarts the node. Its syncs hang for as long as the file exists whose path is returned."""
    shim, flag = compile_shim(mesh.folder, "hung_disk"), mesh.folder / "hang"
    stop(mesh, node)
    start(mesh, node, {"LD_PRELOAD": str(shim), "HANG_WHILE": str(flag)}, None)
    return flag
