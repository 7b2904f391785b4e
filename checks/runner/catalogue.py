"""Reads bugs.toml: which probes there are, and what each needs."""

import os
import re
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .known_issues import letters_of

ROOT = Path(__file__).resolve().parents[2]
PROBES = ROOT / "checks/probes"
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
LOGS = Path(os.environ.get("PROBE_LOGS", TARGET / "probes")).resolve()
FILES = {path.stem: path for path in PROBES.rglob("*.py")}


@dataclass(frozen=True)
class Probe:
    name: str
    bugs: tuple[str, ...]
    is_expected_to_fail: bool
    is_timed: bool
    is_slow: bool
    earlier_commits: tuple[str, ...]

    @property
    def path(self) -> Path:
        return FILES[self.name]

    @property
    def command(self) -> list[str]:
        return [sys.executable, "-B", "-m", ".".join(self.path.relative_to(ROOT).with_suffix("").parts)]

    @property
    def shares_cores(self) -> bool:
        return not self.is_timed and not self.earlier_commits

    @property
    def is_in_ci(self) -> bool:
        return self.shares_cores and not self.is_slow

    @property
    def has_control(self) -> bool:
        return bool(re.search(r'"control" (not )?in sys\.argv|\bCONTROL\b', self.path.read_text()))

    def goes_by(self) -> set[str]:
        return {self.name, *self.bugs, *map(letters_of, self.bugs)}


class Catalogue:
    def __init__(self, text: str) -> None:
        self.bugs: dict[str, Any] = tomllib.loads(text)
        self.timed: dict[str, str] = self.bugs.pop("timed")
        self.slow: dict[str, str] = self.bugs.pop("slow", {})
        self.earlier: dict[str, list[str]] = self.bugs.pop("earlier")
        self.open = {bug for bug, entry in self.bugs.items() if entry.get("open") or entry.get("limit")}

    def probes(self) -> list[Probe]:
        shown: dict[str, list[str]] = {name: [] for name in self.earlier}
        for bug, entry in self.bugs.items():
            for name in entry.get("probes", []) + entry.get("mended", []):
                shown.setdefault(name, []).append(bug)
        failing = {name for bug in self.open for name in self.bugs[bug].get("probes", [])}
        return [
            Probe(name, tuple(bugs), name in failing, name in self.timed, name in self.slow, tuple(self.earlier.get(name, ())))
            for name, bugs in shown.items()
        ]

    def disagreements(self) -> Iterator[str]:
        """Where bugs.toml and the probes' files contradict each other."""
        named = {probe.name for probe in self.probes()}
        sources = {name: path.read_text() for name, path in FILES.items()}
        yield from (f"two files are called {path.name}" for path in PROBES.rglob("*.py") if FILES[path.stem] != path)
        imported = {name for source in sources.values() for name in re.findall(r"(?m)^\s*from [\w.]*\.(\w+) import", source)}
        yield from (f"{name}.py does not exist" for name in sorted(named - sources.keys()))
        yield from (f"{name}.py is never run: bugs.toml does not name it, and no probe imports it" for name in sorted(sources.keys() - named - imported))
        yield from (f"{name} stands under [timed] or [slow], and is no bug's probe" for name in sorted((self.timed | self.slow).keys() - named))
        for name in sorted((named & sources.keys()) - self.earlier.keys()):
            if "SPECTRAMESH_OLD" in sources[name]:
                yield f"{name}.py needs an earlier binary, and [earlier] names no commit for it"
