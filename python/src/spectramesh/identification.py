"""Identified peptides. The command's own code makes the decoys and counts the q-values."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass, field, fields
from operator import itemgetter
from typing import TYPE_CHECKING, Any, Literal

from .answer import COVERAGE_COLUMNS, COVERAGE_KINDS, Answer, Coverage, Hit, Result
from .context import cell_of
from .study import Study
from .tables import frame_of_rows, kinds

if TYPE_CHECKING:
    import pandas

_KINDS = COVERAGE_KINDS | kinds(
    whole="charge matched_ions isotope_error deposit index",
    number="q_value peptide_q_value margin evidence score mass_error_ppm",
    flag="identified confident peptide_identified",
)
_NO_Q_VALUES = {"q_value": 1.0, "confident": False, "identified": False, "peptide_q_value": 1.0, "peptide_identified": False}


@dataclass(frozen=True)
class Match:
    """A spectrum's hit with the most evidence. Report it only if it is `identified`."""

    id: str
    peptide: str
    charge: int
    #: Counted over all the spectra that were given together. It is 1 unless the match beat a decoy.
    q_value: float
    #: It is confident, and its q-value is within the false discovery rate. That takes about 100 matches.
    identified: bool
    #: It beat its decoy and its rivals by more than chance gives among these spectra. That makes it a candidate.
    confident: bool
    verdict: Literal["confident", "weak", "decoy_won", "mass_mismatch", "variant", "unknown_charge"]
    #: The residues, with `(?..)` around those whose order the ions do not prove, if there are any.
    unproven_order: str | None
    peptide_q_value: float
    peptide_identified: bool
    margin: float
    evidence: float
    score: float
    matched_ions: int
    mass_error_ppm: float
    isotope_error: int
    hit: Hit
    #: What the match was drawn from.
    coverage: Coverage
    #: The spectrum's file as it was given, or its table's value of `file`.
    file: str | None = field(default=None, compare=False)


@dataclass(frozen=True, repr=False)
class Identifications:
    """A match for each spectrum that has a hit, in their order."""

    matches: Sequence[Match]
    #: All hits of all spectra, the coverage of the whole run, and what was skipped.
    answer: Answer
    #: The command's summary, warnings and tables.
    study: Study = field(compare=False)

    @property
    def samples(self) -> pandas.DataFrame:
        """A row for each file and protein group, with its `state`. It needs `fasta`."""
        return self.study.samples

    @property
    def proteins(self) -> pandas.DataFrame:
        """A row for each protein group. It needs `fasta`."""
        return self.study.proteins

    @property
    def coverage(self) -> Coverage:
        return self.answer.coverage

    @property
    def confident_q_value(self) -> float | None:
        """The share of the confident matches that the decoys estimate to be wrong, if there are any.

        In a run with few true matches the real share can be twice as high.
        """
        return max((each.q_value for each in self if each.confident), default=None)

    def __iter__(self) -> Iterator[Match]:
        return iter(self.matches)

    def __len__(self) -> int:
        return len(self.matches)

    def __getitem__(self, place: int) -> Match:
        return self.matches[place]

    def __repr__(self) -> str:
        confident, identified = sum(each.confident for each in self), sum(each.identified for each in self)
        counts = f"{len(self.answer)} spectra, {confident} confident, {identified} identified"
        if confident > identified:
            counts += f", an estimated {self.confident_q_value:.1%} of the confident ones wrong"
        return f"<Identifications of {counts}, {self.coverage}>"

    def to_pandas(self) -> pandas.DataFrame:
        """A row for each match, which names the labs that it missed."""
        own = [column.name for column in fields(Match) if column.name not in ("hit", "coverage", "file")]
        of_hit = ["lab", "deposit", "index", "usi", "contact"]
        rows = [
            [*(getattr(each, name) for name in own), *(getattr(each.hit, name) for name in of_hit)]
            + [*each.coverage._columns(self.coverage).values(), cell_of(each.hit.context), each.file]
            for each in self
        ]
        frame = frame_of_rows([*own, *of_hit, *COVERAGE_COLUMNS, "context", "file"], _KINDS, rows)
        frame.attrs["coverage"] = asdict(self.coverage)
        return frame


class MatchCollector:
    """Makes each batch's matches while the next batches are searched. Only the q-values need the whole run."""

    def __init__(self) -> None:
        #: Each with its result, and that one's place in the run.
        self._matches: list[tuple[Match, Result, int]] = []
        self._spectra = 0

    def add(self, results: Sequence[Result], assessments: Sequence[Mapping[str, Any]]) -> None:
        names = [column.name for column in fields(Match)]
        in_order = itemgetter(*names)
        for place, (result, assessment) in enumerate(zip(results, assessments), self._spectra):
            if target := assessment["target"]:
                values = {**assessment, **target, **_NO_Q_VALUES, "id": result.id, "file": result.file, "coverage": None}
                values["hit"] = result._hit(target["rank"] - 1)
                # As for a hit, the frozen class's own constructor would be slow.
                match = object.__new__(Match)
                vars(match).update(zip(names, in_order(values)))
                self._matches.append((match, result, place))
        self._spectra += len(results)

    def finish(self, answer: Answer, q_values: Sequence[Sequence[Any]], study: Study) -> Identifications:
        for match, result, place in self._matches:
            vars(match).update(zip(_NO_Q_VALUES, q_values[place]), coverage=result.coverage)
            if match.verdict == "confident" and not match.confident:
                vars(match).update(verdict="weak")
        self._matches.sort(key=lambda it: vars(it[1]).get("_row", 0))
        return Identifications([match for match, _, _ in self._matches], answer, study)
