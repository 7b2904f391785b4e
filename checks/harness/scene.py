"""A probe's mesh: one to poke at, a call at a time, and whose nodes can be stopped and started."""

import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from .client import Reply, call
from .launcher import QUIET, Ended, Process, comes_up, layout_in, run, up_command
from .machine import BINARY
from .nodes import Node, configure
from .processes import is_gone, obey_permissions, send_signal
from .spectra import Spectrum, query_of
from .verdict import need, until, within


class Scene:
    def __init__(self, folder: Path) -> None:
        self.folder, self.layout = folder, layout_in(folder)
        self.started: list[Process] = []
        """These end with the scene."""

    def nodes(self, role: str) -> list[Node]:
        return [node for node in self.layout["nodes"] if node["role"] == role]

    def node(self, name: str) -> Node:
        return next(node for node in self.named(name) if node["name"] == name)

    def named(self, prefix: str | tuple[str, ...]) -> list[Node]:
        return [node for node in self.layout["nodes"] if node["name"].startswith(prefix)]

    def token(self, researcher: int) -> str:
        return str(self.layout["researchers"][researcher]["token"])

    def search(self, spectra: Sequence[Spectrum], researcher: int = 0, **options: Any) -> Reply:
        return call(self.layout["gateways"][0] + "/v1/search", self.token(researcher), json.dumps({"spectra": spectra, **options}).encode(),
                    timeout=options.get("deadline_ms", 1000) / 1000 + 2)

    def ask(self, peptide: str, **options: Any) -> tuple[list[str], dict[str, Any]]:
        """The peptides found and the coverage, for the spectrum that `entry` deposits. A refusal covers nothing."""
        status, answer = self.search([query_of(peptide)], **options)
        return ([hit["peptide"] for hit in answer["results"][0]["hits"]], answer["coverage"]) if status == 200 else ([], {"covered": {}, "missing": {}})

    def at_lab(self, lab: int, path: str, body: bytes | None = None, method: str | None = None) -> Reply:
        about = self.layout["labs"][lab]
        return call(about["deposit_url"] + path, about["token"], body, method)

    def deposit(self, lab: int, body: bytes, name: str = "run.mgf") -> int:
        """The status, with 201 for any success."""
        status = self.at_lab(lab, f"/v1/deposits?name={name}", body)[0]
        return 201 if status == 200 else status

    def run(self, *arguments: object) -> Ended:
        return run(*arguments, "--mesh", self.folder)

    def spawn(self, argv: Sequence[object], **options: Any) -> Process:
        self.started.append(subprocess.Popen([*map(str, argv)], **{**QUIET, **options}))
        return self.started[-1]

    def kill(self, node: Node) -> None:
        send_signal(node["pid"], signal.SIGKILL)

    def restart(self, node: Node) -> None:
        node["pid"] = self.spawn(node["argv"]).pid


@contextmanager
def staged(*flags: object, folder: Path | str | None = None, binary: str = BINARY) -> Iterator[Scene]:
    """The flags are those of `spectramesh up`."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        home, scene = Path(folder or scratch), None
        up = subprocess.Popen(up_command(home, flags, binary), **QUIET)
        try:
            if not comes_up(up, home, 300, pause=0.2):
                raise RuntimeError(f"`up {' '.join(map(str, flags))}` failed")
            time.sleep(0.2)
            yield (scene := Scene(home))
        finally:
            for process in [*(scene.started if scene else []), up]:
                process.terminate()
                process.wait()


def stop(mesh: Scene, *nodes: Node) -> None:
    """Kills the nodes, and waits until they have let go of their files and ports. That usually takes one pause of `until`."""
    for node in nodes:
        mesh.kill(node)
    for node in nodes:
        until("the node has stopped", partial(is_gone, node["pid"]))


def crash(mesh: Scene, node: Node) -> None:
    """Like `stop`, but it returns at once, so that the node can be back before the others miss it."""
    mesh.kill(node)
    need("the node has stopped", within(40, partial(is_gone, node["pid"]), pause=0.02))


def end_node(node: Node, how: int = signal.SIGTERM) -> None:
    if not is_gone(node["pid"]):
        os.kill(node["pid"], how)
    until("the node ends", partial(is_gone, node["pid"]))


def start(mesh: Scene, node: Node, env: Mapping[str, str] | None = None, before: Callable[[], object] | None = obey_permissions) -> Process:
    """Starts a node again. Its log goes to `log_of`."""
    with open(mesh.folder / f"{node['name']}.restarted.log", "ab") as log:
        process = mesh.spawn(node["argv"], stdout=log, stderr=log, preexec_fn=before, env={**os.environ, **(env or {})})
    node["pid"] = process.pid
    return process


def upgrade_stopped(mesh: Scene, meanwhile: Callable[[], object] = lambda: None) -> None:
    """Stops all nodes, and starts those that ran with today's binary. The others get it at their next start."""
    stop(mesh, *(running := [node for node in mesh.layout["nodes"] if not is_gone(node["pid"])]))
    meanwhile()
    for node in mesh.layout["nodes"]:
        node["argv"][0] = BINARY
    for node in running:
        start(mesh, node)


def raise_level(mesh: Scene) -> None:
    """A mesh of an earlier release keeps its level, and takes no replacement until that has risen."""
    until("the level rises", lambda: mesh.run("admin", "raise-level").returncode == 0)


def log_of(mesh: Scene, node: Node) -> str:
    return (mesh.folder / f"{node['name']}.restarted.log").read_text()


def reconfigure(mesh: Scene, node: Node, **settings: object) -> None:
    """Restarts a node with other settings, and does not wait for it."""
    crash(mesh, node)
    for key, value in settings.items():
        configure(node, key, value)
    mesh.restart(node)
