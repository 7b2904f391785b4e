"""Groups the Rust tests out among jobs. Each job is the whole command of the tests, with the names of its own."""

import os
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass

from .catalogue import ROOT

# Their tests start meshes and mostly wait for them, so each test is a job.
PROGRAMS_WITH_MESHES = {path.stem for path in (ROOT / "crates/cli/tests").iterdir()}
# These mostly wait for elections, and are too many for that. Each module is a job.
PROGRAMS_WITH_REPLICAS = {"spectramesh_directory"}


@dataclass(frozen=True)
class Group:
    name: str
    command: list[str]


def jobs(cargo_test: list[str]) -> Iterator[Group]:
    """The tests must have been compiled."""
    listing = subprocess.run([*cargo_test, "--tests", "--", "--list"], cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=True)
    # The checks on real data show as ignored unless SPECTRAMESH_DATA is set.
    flags = ["--include-ignored"] if os.environ.get("SPECTRAMESH_DATA") else []
    for name, tests in groups(listing.stdout).items():
        yield Group(name, [*cargo_test, "--quiet", "--tests", "--", *flags, "--exact", *tests])
    yield Group("doctests", [*cargo_test, "--quiet", "--doc"])


def group_for(program: str, test: str) -> str:
    if program in PROGRAMS_WITH_MESHES:
        return f"{program}::{test}"
    return f"{program}::{test.rpartition('::')[0]}" if program in PROGRAMS_WITH_REPLICAS else program


def groups(listing: str) -> dict[str, list[str]]:
    """A name that two programs have is in one group, which runs both tests."""
    group_of: dict[str, str] = {}
    for program, tests in re.findall(r"(?ms)^ +Running [^\n]*/(\w+)-\w+\)$(.*?)^\d+ tests?, ", listing):
        for test in re.findall(r"(?m)^(\S+): test$", tests):
            group_of.setdefault(test, group_for(program, test))
    if not group_of or group_of.keys() != set(re.findall(r"(?m)^(.*): test$", listing)):
        raise ValueError(f"Cargo's list of tests was not understood:\n{listing}")
    found: dict[str, list[str]] = {}
    for test, group in group_of.items():
        found.setdefault(group, []).append(test)
    return found
