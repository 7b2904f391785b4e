"""A mesh that an operator has set up by hand, on one loopback address of its own, with two of each aggregator and gateway."""

import json
import os
import random
import shutil
from collections.abc import Collection
from pathlib import Path
from typing import Any

from .client import Reply, call, text_at
from .folders import copy_folder
from .launcher import Ended, run
from .machine import BINARY
from .manual_mesh import ManualMesh
from .spectra import library, peptide_number, spectrum_of
from .verdict import need, until


class OperatedMesh(ManualMesh):
    registrar_name = "registrar"

    def __init__(self, folder: Path, binary: str = BINARY, replicas: int = 3, founder: str | None = None) -> None:
        """The mesh begins at the newest level of the binary `founder`, which only makes its authority."""
        super().__init__(folder, binary)
        self.founder = founder
        self.host, self.next_port = f"127.37.{random.randrange(256)}.{random.randrange(1, 255)}", 7500
        self.http: dict[str, str] = {}
        self.curators: dict[str, str] = {}
        self.registrar, self.replicas = self.at(7000), [f"directory-{slot}" for slot in range(replicas)]
        self.directory, self.leaves = [self.at(7100 + slot) for slot in range(replicas)], [self.at(7300), self.at(7301)]

    def at(self, port: int) -> str:
        return f"{self.host}:{port}"

    def new_address(self) -> str:
        self.next_port += 1
        return self.at(self.next_port)

    def run(self, *arguments: object) -> Ended:
        return run(*arguments, binary=self.binary, cwd=self.folder, env=os.environ | {"SPECTRAMESH_MESH": str(self.admin_folder)})

    def admin(self, *arguments: object) -> str:
        done = self.run("admin", *arguments)
        need(f"admin {arguments}: {done.stderr}", done.returncode == 0)
        return done.stdout.strip()

    def configure(self, name: str, role: str, certified_as: str | None = None, **settings: Any) -> None:
        self.admin("certify", role, certified_as or name, "--out", self.folder / name)
        self.http[name] = settings.get("http_listen") or settings.setdefault("status_listen", self.new_address())
        self.write_config(name, role, settings)

    def found(self) -> None:
        own, self.binary = self.binary, self.founder or self.binary
        self.admin("init", "--registrar", self.registrar, "--directory", ",".join(self.directory))
        self.binary = own
        regionals = [self.at(7200), self.at(7201)]
        for slot, name in enumerate(self.replicas):
            self.configure(name, "directory", slot=slot, listen=self.directory[slot])
        for n in (0, 1):
            self.configure(f"regional-{n}", "aggregator", listen=regionals[n])
            self.configure(f"leaf-{n}", "aggregator", listen=self.leaves[n], parents=regionals)
            self.configure(f"gateway-{n}", "gateway", http_listen=self.at(7400 + n), aggregators=regionals)
        self.start("registrar", *self.http)
        self.until_healthy(*self.replicas)
        self.token = self.admin("add-researcher", "ada")

    def health(self, name: str) -> int:
        return call(f"http://{self.http[name]}/healthz", timeout=3)[0]

    def until_healthy(self, *names: str) -> None:
        until(f"{names} are healthy", lambda: all(self.health(name) == 200 for name in names))

    def until_elected(self) -> None:
        """Until every replica is healthy, or waits only for the keepers."""
        def has_leader(name: str) -> bool:
            status, reason = text_at(f"http://{self.http[name]}/healthz", 3)
            return status == 200 or "--without-keepers" in reason

        until("the replicas have a leader", lambda: all(map(has_leader, self.replicas)))

    def invite(self, lab: str, node: str | None = None, replace: bool = False) -> None:
        flags = ["--leaf", self.leaves[0], "--leaf", self.leaves[1], *["--replace"] * replace]
        self.admin("invite", lab, "--node", node or lab, "--contact", f"{lab}@example.org", *flags)

    def try_to_join(self, node: str, *flags: object, folder: str | None = None) -> Ended:
        folder = folder or node
        self.http.setdefault(folder, self.new_address())
        done = self.run("join", f"{node}.invitation", "--dir", folder, "--listen", self.http[folder], "--no-start", *flags)
        if "shown only now" in done.stdout:
            self.curators[folder] = done.stdout.split()[-1]
        return done

    def join(self, lab: str, node: str = "", *flags: object, start: bool = True) -> None:
        self.invite(lab, node := node or lab)
        until(f"{node} joins", lambda: self.try_to_join(node, *flags).returncode == 0)
        if start:
            self.start(node)

    def at_lab(self, node: str, path: str, body: bytes | None = None, method: str | None = None) -> Reply:
        return call(f"http://{self.http[node]}{path}", self.curators[node], body, method)

    def try_to_deposit(self, node: str, number: int) -> Reply:
        return self.at_lab(node, f"/v1/deposits?name=run-{number}.mgf", library([number]).encode())

    def deposit(self, node: str, number: int) -> Any:
        return until(f"{node} takes a deposit", lambda: (reply := self.try_to_deposit(node, number))[0] in (200, 201) and reply[1])

    def search(self, numbers: Collection[int], gateway: int = 0, token: str | None = None) -> tuple[int | str, dict[str, Any], dict[int, Any]]:
        """(status, coverage, {number: [(lab, deposit)]})"""
        body = json.dumps({"spectra": [spectrum_of(peptide_number(number)) for number in numbers], "deadline_ms": 2000}).encode()
        status, answer = call(f"http://{self.http[f'gateway-{gateway}']}/v1/search", token or self.token, body, timeout=5)
        if status != 200:
            return status, {}, {}
        hits = {number: [(hit["lab"], hit["deposit"]) for hit in result["hits"] if hit["peptide"] == peptide_number(number)]
                for number, result in zip(numbers, answer["results"])}
        return answer["status"], {part: answer["coverage"].get(part) for part in ("covered", "missing", "retired")}, hits

    def back_up(self, name: str = "backup") -> None:
        shutil.copytree(self.folder / "directory-0/data", self.folder / name / "directory", ignore=shutil.ignore_patterns("*.draft", ".*"))
        copy_folder(self.admin_folder, self.folder / name / "admin")

    def restore_directory(self, name: str = "backup") -> None:
        self.stop(*self.replicas)
        for replica in self.replicas:
            shutil.rmtree(self.folder / replica / "data")
            shutil.copytree(self.folder / name / "directory", self.folder / replica / "data")
        self.start(*self.replicas)
        self.until_elected()

    def restore_admin_folder(self, name: str = "backup") -> None:
        self.stop("registrar")
        shutil.rmtree(self.admin_folder)
        shutil.copytree(self.folder / name / "admin", self.admin_folder)
        self.start("registrar")
