"""costs.toml: how long each probe took, and how many cores it kept busy. That only orders and spreads the work."""

import math
import tomllib
from typing import NamedTuple

from .catalogue import FILES, PROBES
from .job import Outcome
from .schedule import PLACES_PER_SET

FILE = PROBES / "costs.toml"
HEAD = "# Each probe's seconds, and the cores that it keeps busy on average. `checks/run --note-costs` writes this. A probe need not be named.\n\n"
# A set is never more than a quarter busy on average, unless one probe has it alone.
CORES_PER_PLACE = 0.25


class Cost(NamedTuple):
    seconds: float = 60
    cores: float = 0.5

    @property
    def places(self) -> int:
        return min(max(math.ceil(self.cores / CORES_PER_PLACE), 1), PLACES_PER_SET)


def read() -> dict[str, Cost]:
    return {name: Cost(*figures) for name, figures in tomllib.loads(FILE.read_text()).items()}


def note(outcomes: list[Outcome]) -> None:
    costs = read() | {each.job.name: Cost(each.seconds, each.cpu_seconds / each.seconds) for each in outcomes if each.is_acceptable}
    lines = [f"{name} = [{cost.seconds:.0f}, {cost.cores:.2f}]\n" for name, cost in sorted(costs.items()) if name in FILES]
    FILE.write_text(HEAD + "".join(lines))
