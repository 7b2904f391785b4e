"""What the meshes share that are set up by hand, as deploy/README.md says, and not by `spectramesh up`."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

from .launcher import Process
from .machine import BINARY
from .nodes import toml_lines


class ManualMesh:
    """Each node has a folder and a log of its name. The administrator's folder is `admin`."""

    registrar_name: str
    registrar: str
    directory: list[str]

    def __init__(self, folder: Path, binary: str = BINARY) -> None:
        self.folder, self.binary, self.admin_folder = folder, binary, folder / "admin"
        self.running: dict[str, Process] = {}

    def found(self) -> None:
        raise NotImplementedError

    def environment(self, machine: str) -> Mapping[str, str]:
        return os.environ

    def write_config(self, name: str, role: str, settings: dict[str, Any]) -> None:
        home = self.folder / name
        common = toml_lines({"data_dir": f"{home}/data", "directory": self.directory, "registrar": self.registrar})
        keys = toml_lines({"authority": f"{home}/authority.pem", "certificate": f"{home}/node.pem", "key": f"{home}/node.key"})
        (home / "node.toml").write_text(f"{common}[net]\n{keys}[role.{role}]\n{toml_lines(settings)}")

    def start(self, *names: str) -> None:
        for name in names:
            arguments = ["node", "--config", str(self.folder / name / "node.toml")]
            if name == self.registrar_name:
                arguments = ["admin", "serve", "--mesh", str(self.admin_folder), "--listen", self.registrar]
            with open(self.folder / f"{name}.log", "a") as log:
                self.running[name] = subprocess.Popen([self.binary, *arguments], env=self.environment(name), stdout=log, stderr=log)

    def stop(self, *names: str, how: int = signal.SIGTERM) -> None:
        for name in names:
            self.running[name].send_signal(how)
            self.running[name].send_signal(signal.SIGCONT)
        for name in names:
            self.running.pop(name).wait()

    def restart(self, name: str) -> None:
        self.stop(name)
        self.start(name)

    def upgrade_stopped(self) -> None:
        self.stop(*(names := list(self.running)))
        self.binary = BINARY
        self.start(*names)

    def kill_all(self) -> None:
        self.stop(*self.running, how=signal.SIGKILL)

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()


Kind = TypeVar("Kind", bound=ManualMesh)


@contextmanager
def founded(kind: Callable[..., Kind], **options: Any) -> Iterator[Kind]:
    """KEEP_LOGS may name a folder for the nodes' logs."""
    with tempfile.TemporaryDirectory() as folder:
        mesh = kind(Path(folder), **options)
        try:
            mesh.found()
            yield mesh
        except SystemExit as end:
            for name, process in mesh.running.items() if end.code == 2 else ():
                print(name, process.poll(), mesh.log(name)[-300:])
            raise
        finally:
            mesh.kill_all()
            if keep := os.environ.get("KEEP_LOGS"):
                os.makedirs(keep, exist_ok=True)
                for log in mesh.folder.glob("*.log"):
                    shutil.copy(log, keep)
