"""Which labs have seen some spectra."""

from __future__ import annotations

import json
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, fields
from typing import TYPE_CHECKING, Any

from .answer import Answer, Coverage, Result, frame_of_findings
from .context import Context
from .tables import kinds

if TYPE_CHECKING:
    import pandas

_KINDS = kinds(number="score", optional="spectra deposits best_deposit best_index")


@dataclass(frozen=True)
class Sighting:
    """One lab's matches of a query spectrum."""

    lab: str
    #: That of the best match, rounded down to two decimals.
    score: float
    #: That of the best match, or None if it is unidentified.
    peptide: str | None
    #: How many of the lab's spectra match, and how many deposits hold them.
    spectra: int
    deposits: int
    #: The month of the earliest of those deposits, such as "2026-11", or None if that has no date.
    first_deposited: str | None
    best_deposit: int
    best_index: int
    contact: str | None
    #: What the curator says of `best_deposit`. None if the lab could not make sure that it knows the latest.
    context: Context | None = field(default=None, compare=False)

    @classmethod
    def _of(cls, row: Mapping[str, Any], batch: Mapping[str, Any]) -> Sighting:
        lab, best = sys.intern(row["lab"]), row["best"]
        context = batch["deposits"].get(lab, {}).get(str(best["deposit"]))
        counts = row["spectra"], row["deposits"], row["first_deposited"]
        return cls(lab, row["score"], row["peptide"], *counts, best["deposit"], best["index"], batch["contacts"].get(lab), context)


@dataclass(frozen=True)
class SightingsResult:
    """One query spectrum's sightings, by falling score, and exactly what they were drawn from."""

    id: str
    sightings: Sequence[Sighting]
    coverage: Coverage
    file: str | None = field(default=None, compare=False)

    @classmethod
    def _of(cls, result: Result) -> SightingsResult:
        unread = vars(result)["_unread"]
        rows = [Sighting._of(json.loads(line), unread.batch) for line in unread.lines.split("\n") if line]
        return cls(result.id, rows, result.coverage, result.file)


@dataclass(frozen=True, repr=False)
class Sightings:
    """A result for each spectrum, in their order. The fields are those of an `Answer`."""

    results: Sequence[SightingsResult]
    coverage: Coverage
    skipped: Sequence[str]
    options: Mapping[str, Any] = field(default_factory=dict, compare=False)

    @classmethod
    def _of(cls, answer: Answer) -> Sightings:
        return cls([SightingsResult._of(result) for result in answer], answer.coverage, answer.skipped, answer.options)

    def __iter__(self) -> Iterator[SightingsResult]:
        return iter(self.results)

    def __len__(self) -> int:
        return len(self.results)

    def __getitem__(self, place: int) -> SightingsResult:
        return self.results[place]

    def __repr__(self) -> str:
        seen = sum(bool(result.sightings) for result in self)
        return f"<Sightings of {seen} of {len(self)} spectra, {self.coverage}>"

    def to_pandas(self) -> pandas.DataFrame:
        """A row for each sighting, and one for each spectrum without any, which has no lab.

        As in the table of a search, each row names the labs that it missed.
        """
        columns = {column.name: _KINDS.get(column.name, "text") for column in fields(Sighting) if column.name != "context"}
        return frame_of_findings([(it, it.sightings) for it in self], self.coverage, columns)
