"""A mesh that is set up by hand, in which each process has a wall clock that can be stepped.

The monotonic clock, and the machine's own clock, are left alone.
"""

import json
import os
import random
import signal
import struct
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from .client import Reply, call
from .launcher import run
from .machine import compile_shim
from .manual_mesh import ManualMesh
from .ports import low_ports
from .spectra import entry, query_of
from .verdict import unstaged, until

DAY = 86400

Said = tuple[int, str]
"""A command's exit status, and what it printed."""


class CalendarMesh(ManualMesh):
    registrar_name = "admin"

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.http: dict[str, str] = {}
        self.curator: dict[str, str] = {}
        self.ports, self.host = low_ports(), f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
        self.now, self.shim = 0.0, compile_shim(folder, "calendar", "-O1")
        (folder / "clocks").mkdir()

    def address(self) -> str:
        return f"{self.host}:{next(self.ports)}"

    def set_clock(self, machine: str, days: float) -> None:
        """Steps one machine's clock to so many days after the real time. `admin` has the registrar and the commands."""
        file = os.open(self.folder / "clocks" / machine, os.O_RDWR | os.O_CREAT)
        os.write(file, struct.pack("q", int(days * DAY)))
        os.close(file)

    def calendar(self, days: float) -> None:
        """Time passes for everybody."""
        self.now = days
        for clock in (self.folder / "clocks").iterdir():
            self.set_clock(clock.name, days)

    def environment(self, machine: str) -> Mapping[str, str]:
        if not (self.folder / "clocks" / machine).exists():
            self.set_clock(machine, self.now)
        return {**os.environ, "LD_PRELOAD": str(self.shim), "CLOCK_OFFSET_FILE": str(self.folder / "clocks" / machine)}

    def run(self, machine: str, *arguments: object, timeout: float = 40) -> Said:
        try:
            done = run(*arguments, env=self.environment(machine), cwd=self.folder, timeout=timeout)
        except subprocess.TimeoutExpired:
            return 124, "no end"
        return done.returncode, done.stdout if done.returncode == 0 else done.stdout + done.stderr

    def admin(self, *arguments: object) -> Said:
        return self.run("admin", *arguments, "--mesh", self.admin_folder)

    def must(self, outcome: Said) -> str:
        return outcome[1] if outcome[0] == 0 else unstaged(outcome[1])

    def hourly_check(self, name: str) -> None:
        """SIGHUP does at once what a node does by itself every hour."""
        self.running[name].send_signal(signal.SIGHUP)

    def certificate(self, name: str) -> str:
        return (self.folder / ("admin/admin" if name == "admin" else name) / "node.pem").read_text()

    def node(self, role: str, name: str, settings: dict[str, Any]) -> None:
        self.must(self.admin("admin", "certify", role, name, "--out", self.folder / name))
        self.write_config(name, role, settings)
        self.http[name] = "http://" + (settings.get("status_listen") or settings["http_listen"])
        self.start(name)

    def found(self) -> None:
        self.directory, self.registrar = [self.address() for _ in range(3)], self.address()
        regional, self.leaf = self.address(), self.address()
        self.must(self.admin("admin", "init", "--registrar", self.registrar, "--directory", ",".join(self.directory)))
        for slot, listen in enumerate(self.directory):
            self.node("directory", f"directory-{slot}", dict(slot=slot, listen=listen, status_listen=self.address()))
        self.node("aggregator", "regional", dict(listen=regional, status_listen=self.address()))
        self.node("aggregator", "leaf", dict(listen=self.leaf, parents=[regional], status_listen=self.address()))
        self.node("gateway", "gateway", dict(http_listen=self.address(), aggregators=[regional]))
        self.start("admin")
        until("the directory is founded", lambda: self.healthy("directory-0"))
        self.token = self.must(self.admin("admin", "add-researcher", "ada")).strip()

    def join(self, lab: str, invite: Sequence[str] = (), join: Sequence[str] = (), node: str | None = None) -> None:
        node = node or lab
        self.must(self.admin("admin", "invite", lab, "--node", node, "--leaf", self.leaf, *invite))
        listen = [] if "--listen" in join or node in self.http else ["--listen", self.address()]
        said = self.must(self.run(node, "join", f"{node}.invitation", "--dir", self.folder / node, "--no-start", *listen, *join))
        if listen:
            self.http[node] = "http://" + listen[1]
        self.curator.setdefault(node, said.split()[-1])

    def lab(self, name: str, peptide: str = "PEPTIDEWWK") -> None:
        self.join(name)
        self.start(name)
        until("a deposit is saved", lambda: self.deposit(name, peptide))
        until("the deposit is searched", lambda: name in self.ask(peptide)[1]["covered"] and self.ask(peptide)[0])

    def healthy(self, name: str) -> bool:
        return call(self.http[name] + "/healthz", timeout=3)[0] == 200

    def deposit(self, lab: str, peptide: str) -> bool:
        return call(self.http[lab] + f"/v1/deposits?name={peptide}.mgf", self.curator[lab], entry(peptide), timeout=12)[0] in (200, 201)

    def search(self, peptide: str, count: int = 1) -> Reply:
        body = json.dumps({"spectra": [query_of(peptide)] * count}).encode()
        return call(self.http["gateway"] + "/v1/search", self.token, body, timeout=3)

    def ask(self, peptide: str = "PEPTIDEWWK", count: int = 1) -> tuple[list[str], dict[str, Any]]:
        status, answer = self.search(peptide, count)
        if status != 200:
            return [], {"covered": {}, "missing": {}, "status": status}
        return [hit["peptide"] for hit in answer["results"][0]["hits"]], answer["coverage"]
