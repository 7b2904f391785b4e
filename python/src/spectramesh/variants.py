"""Peptides that differ from a library's by one substitution or modification."""

from __future__ import annotations

import json
from collections.abc import Callable, Iterator, Sequence
from dataclasses import asdict, dataclass, fields
from itertools import islice
from typing import TYPE_CHECKING, Any

from . import _native
from .answer import Answer, Coverage, Hit
from .errors import SpectrumError
from .identification import Identifications
from .spectra import Sample, Spectrum, entries_of
from .tables import frame_of_rows, kinds

if TYPE_CHECKING:
    import pandas

GUESSED_AT_ONCE = 1000
_KINDS = kinds(
    whole="site first_site last_site shifted_ions isotope_error charge deposit index",
    number="delta_mass margin score",
    flag="confident",
)


@dataclass(frozen=True)
class Variant:
    """A candidate, which has no error rate. The fields are the columns of the command's `variants.tsv`."""

    id: str
    #: The library's peptide, without the change.
    peptide: str
    delta_mass: float
    #: The likeliest residue, from 1.
    site: int
    explanations: Sequence[str]
    confident: bool
    first_site: int
    last_site: int
    shifted_ions: int
    margin: float
    isotope_error: int
    fasta_peptide: str | None
    shifts_tried: Sequence[float]
    hit: Hit
    held_peptide: str | None = None
    file: str | None = None
    #: A protein of the background that has the library's peptide too. Such a variant is not `confident`.
    background: str | None = None


@dataclass(frozen=True)
class Variants:
    """The candidates, in the order of the run."""

    candidates: Sequence[Variant]
    #: That of the search for variants. The identifications have their own.
    coverage: Coverage
    identifications: Identifications

    @classmethod
    def _of(cls, samples: Sequence[Sample], found: Identifications, shifts: _native.Shifts, search: Callable[[Any], Answer]) -> Variants:
        confident = {id(match.hit) for match in found if match.confident}
        # A match's hit is the only one of its result that has been made.
        as_sent = sorted(found.answer, key=lambda it: vars(it).get("_sent", 0))
        wanted = [confident.isdisjoint(map(id, vars(result)["_unread"].made.values())) for result in as_sent]
        done = 0
        for sample in samples:
            if sample.is_file:
                done += shifts.guess_file(sample.source, wanted[done:])
                continue
            sound = (entry for entry in entries_of(sample.source, sample.rows) if isinstance(entry, Spectrum))
            while some := list(islice(sound, GUESSED_AT_ONCE)):
                shifts.guess(sample.name, [it._fields() for place, it in enumerate(some, done) if wanted[place]])
                done += len(some)
        if done != len(wanted):
            raise SpectrumError("the spectra have changed since they were identified")
        if not shifts:
            return cls([], found.coverage, found)
        answer = search(shifts)
        judged = json.loads(shifts.judge([vars(result)["_unread"].lines for result in answer]))
        candidates = [Variant(**{**it, "hit": answer[it["hit"][0]]._hit(it["hit"][1])}) for it in judged]
        return cls(candidates, answer.coverage, found)

    def __iter__(self) -> Iterator[Variant]:
        return iter(self.candidates)

    def __len__(self) -> int:
        return len(self.candidates)

    def to_pandas(self) -> pandas.DataFrame:
        own, of_hit = [it.name for it in fields(Variant) if it.name != "hit"], ["charge", "score", "lab", "deposit", "index"]
        # As in the command's table. A list without items would have no type.
        texts = [vars(it) | {"explanations": "; ".join(it.explanations), "shifts_tried": json.dumps(list(it.shifts_tried))} for it in self]
        rows = [[*(cells[name] for name in own), *(getattr(it.hit, name) for name in of_hit)] for it, cells in zip(self, texts)]
        frame = frame_of_rows([*own, *of_hit], _KINDS, rows)
        frame.attrs["coverage"] = asdict(self.coverage)
        return frame
