"""Violations that are expected. They are printed and counted, and fail only --strict."""
import tomllib
from pathlib import Path

from .answer_rules import FROZEN
from .replacement_rules import BESIDE

# Exactly while checks/probes/bugs.toml has the bug open.
BUGS = {("REP-1", BESIDE): "G31"}
# For good: docs/reference/inherent-limits.md has the proof.
LIMITS = {("TIM-1", FROZEN): "F31"}


def expected():
    """The bug of each (promise, kind of breach)."""
    register = tomllib.loads((Path(__file__).parents[1] / "probes" / "bugs.toml").read_text())
    return LIMITS | {breach: bug for breach, bug in BUGS.items() if register.get(bug, {}).get("open")}
