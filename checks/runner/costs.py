"""How long each job took, and how many cores it kept busy. That only orders and spreads the work."""

import json
import math
import re
import tomllib
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from .catalogue import PROBES, ROOT
from .job import Outcome
from .schedule import CORES_PER_SET, PLACES_PER_SET

OF_PROBES, OF_OTHER_JOBS = PROBES / "costs.toml", ROOT / ".ci/costs.toml"
HEAD = "# Each job's seconds, and the cores that it keeps busy on average. `--note-costs` writes this. A job need not be named.\n\n"
# A set is never more than half busy on average, unless one job has it alone.
CORES_PER_PLACE = CORES_PER_SET / 2 / PLACES_PER_SET


class Cost(NamedTuple):
    seconds: float = 60
    cores: float = 0.5

    @property
    def places(self) -> int:
        return min(max(math.ceil(self.cores / CORES_PER_PLACE), 1), PLACES_PER_SET)


def read(file: Path) -> dict[str, Cost]:
    return {name: Cost(*figures) for name, figures in tomllib.loads(file.read_text()).items()}


def note(file: Path, outcomes: list[Outcome], names: Collection[str]) -> None:
    """Keeps only these names."""
    costs = read(file) | {each.job.name: Cost(each.seconds, each.cpu_seconds / each.seconds) for each in outcomes if each.has_run_well}
    keys = {name: name if re.fullmatch(r"\w+", name) else json.dumps(name) for name in names}
    file.write_text(HEAD + "".join(f"{keys[name]} = [{cost.seconds:.0f}, {cost.cores:.2f}]\n" for name, cost in sorted(costs.items()) if name in keys))
