"""`spectramesh up`, and the mesh of a long run under load, whose nodes go by their names."""

import functools
import json
import math
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from .machine import BINARY
from .nodes import Node
from .verdict import within

Process = subprocess.Popen[Any]
Ended = subprocess.CompletedProcess[str]
QUIET: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def up_command(folder: Path | str, flags: Iterable[object] = (), binary: str = BINARY) -> list[str]:
    """Removes the mesh.json of an earlier run, since a new one is the sign that the mesh is up."""
    Path(folder, "mesh.json").unlink(missing_ok=True)
    return [binary, "up", "--dir", str(folder), *map(str, flags)]


def comes_up(up: Process, folder: Path | str, seconds: float = math.inf, pause: float = 0.3) -> bool:
    described = Path(folder, "mesh.json")
    within(seconds, lambda: described.exists() or up.poll() is not None, pause)
    return described.exists() and up.poll() is None


def layout_in(folder: Path) -> dict[str, Any]:
    return dict(json.loads((folder / "mesh.json").read_text()))


@functools.cache
def knows_ahead(binary: str) -> bool:
    return "--ahead" in subprocess.run([binary, "policy", "block", "--help"], capture_output=True, text=True).stdout


def run(*arguments: object, binary: str = BINARY, **options: Any) -> Ended:
    """Scenes block researchers before their first search. They get `--ahead`, so that exit 3 says only what a probe takes it to say."""
    if arguments[:2] == ("policy", "block") and knows_ahead(binary):
        arguments += ("--ahead",)
    return subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, **options)


class NamedMesh:
    """The mesh lies in `folder`/mesh, and each process writes to a file in `logs`."""

    def __init__(self, binary: str | Path, folder: Path, logs: Path) -> None:
        self.binary, self.folder, self.logs = str(binary), folder, logs
        self.nodes: dict[str, Node] = {}
        self.children: dict[str, Process] = {}
        logs.mkdir(parents=True, exist_ok=True)

    def launch(self, flags: Iterable[object]) -> None:
        self.launcher = self.spawn(up_command(self.folder / "mesh", flags, self.binary), "up")

    def await_layout(self) -> dict[str, Any]:
        if not comes_up(self.launcher, self.folder / "mesh", pause=0.1):
            raise RuntimeError(f"the mesh did not start: see {self.logs}/up.log")
        layout = layout_in(self.folder / "mesh")
        self.nodes = {node["name"]: node for node in layout["nodes"]}
        return layout

    def spawn(self, argv: Sequence[str | Path], name: str, environment: Mapping[str, str] | None = None) -> Process:
        # Nodes inherit Python's ignoring SIGXFSZ, so a limit on file sizes reads as a failed write. In our own process
        # group, the kernel would wake paused nodes if the shell that ran us ended.
        with open(self.logs / f"{name}.log", "ab") as log:
            return subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, restore_signals=False, start_new_session=True, env=environment)

    def named(self, role: str, lab: str | None = None) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] == role and lab in (None, node.get("lab"))]

    def command(self, *words: object, folder: Path | None = None) -> Ended:
        return run(*words, "--mesh", folder or self.folder / "mesh", binary=self.binary, timeout=60)

    def stop(self) -> None:
        self.launcher.terminate()
        self.launcher.wait()
