"""Ranked hits, and the labs that they were drawn from."""

from __future__ import annotations

import json
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass, field, fields, replace
from itertools import groupby
from typing import TYPE_CHECKING, Any

from . import _native
from .context import FIELDS, Context
from .tables import Columns, Kind, dtype_of, frame_of, kinds

if TYPE_CHECKING:
    import pandas

COVERAGE_COLUMNS = ["status", "labs_missing", "stale_members", "uneven_coverage"]
COVERAGE_KINDS = kinds(flag="stale_members uneven_coverage")
_HIT_KINDS = kinds(number="score precursor_mz", optional="charge matched_peaks deposit index")


@dataclass(frozen=True)
class Coverage:
    """Which labs were searched."""

    complete: bool
    #: Lab to N: the hits are exact over that lab's deposits 1 to N.
    covered: Mapping[str, int]
    #: Lab to the reason why it was not searched.
    missing: Mapping[str, str]
    #: Lab to the deposits that it has withdrawn.
    retired: Mapping[str, Sequence[int]]
    #: For each lab that is missing as `declined`: what it would accept, and whom to ask.
    declined: Mapping[str, str] = field(default_factory=dict)
    #: The gateway had not heard from the directory lately, so a new lab may be unlisted.
    stale_members: bool = False
    #: The batches of a run did not all search the same deposits, so a hit may be from one that `covered` does not
    #: count. Each result has its own, exact coverage.
    uneven: bool = False
    #: Lab to those of its `retired` deposits that some batch had searched by then, and may have hits from.
    retired_meanwhile: Mapping[str, Sequence[int]] = field(default_factory=dict)
    #: Lab to the `count` and `version` of a list that is too long to be in `retired`. See `Client.retired`.
    retired_omitted: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)
    #: It changes whenever the directory may have been restored from a backup. A deposit's number may then mean
    #: another file. A run that spans several eras has all their names, with commas between them.
    era: str | None = None

    @classmethod
    def _of(cls, answer: Mapping[str, Any]) -> Coverage:
        labs = answer["coverage"]
        complete = answer["status"] == "complete"
        contacts = answer.get("contacts", {})
        declined = {
            lab: f"{group['detail']} Contact: {contacts.get(lab, 'the administrator of the mesh')}"
            for group in labs.get("declined", ())
            for lab in group["labs"]
        }
        retired, omitted, stale = labs.get("retired", {}), labs.get("retired_omitted", {}), labs.get("stale_members", False)
        era = labs.get("era")
        return cls(complete, labs["covered"], labs["missing"], retired, declined, stale, retired_omitted=omitted, era=era)

    @classmethod
    def common_to(cls, batches: Sequence[Coverage]) -> Coverage:
        """What holds for every batch: a lab that any of them missed is missing."""
        # Most batches have the coverage of the one before.
        distinct = [batch for batch, _ in groupby(batches)]
        summary, meanwhile = json.loads(_native.sum_coverage(json.dumps([[it.status, it._as_sent()] for it in distinct])))
        declined = {lab: why for batch in distinct for lab, why in batch.declined.items()}
        return replace(cls._of(summary), declined=declined, uneven=summary.get("uneven_coverage", False), retired_meanwhile=meanwhile)

    def _as_sent(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in ("covered", "missing", "retired", "retired_omitted", "stale_members", "era")}

    def _retired_count(self, lab: str) -> int:
        return int(self.retired_omitted[lab]["count"]) if lab in self.retired_omitted else len(self.retired.get(lab, ()))

    @property
    def has_all_wanted(self) -> bool:
        """Whether nothing is missing but the labs that the search's own options excluded."""
        return not self.stale_members and all(why == "excluded" for why in self.missing.values())

    @property
    def status(self) -> str:
        return "complete" if self.complete else "partial"

    def __str__(self) -> str:
        labs = len(self.covered) + len(self.missing)
        missing = ", ".join(f"{lab} ({why})" for lab, why in self.missing.items())
        text = f"{self.status}: {len(self.covered)} of {labs} labs covered"
        if missing:
            text += f"; missing {missing}"
        if self.stale_members:
            text += "; the directory was out of reach, so a lab that has just joined may not be listed"
        if self.uneven:
            text += "; uneven, since not all spectra were searched against the same deposits"
        for lab, deposits in self.retired_meanwhile.items():
            text += f"; {lab} has retired its deposits {list(deposits)} after some spectra were searched against them"
        for lab, why in list(self.declined.items())[:3]:
            text += f"\n{lab}: {why}"
        return text

    def _columns(self, run: Coverage) -> dict[str, Any]:
        """What a row of a table says about its batch, and about the `run`."""
        cells = [self.status, ",".join(self.missing), self.stale_members, run.uneven]
        return dict(zip(COVERAGE_COLUMNS, cells))


@dataclass(frozen=True)
class Hit:
    """A library spectrum that resembles the query. Its score is a cosine, not a probability."""

    score: float
    peptide: str
    charge: int
    precursor_mz: float
    matched_peaks: int
    lab: str
    deposit: int
    index: int
    usi: str | None
    contact: str | None
    #: What the curator says of the deposit. None if the lab could not make sure that it knows the latest.
    context: Context | None = field(default=None, compare=False)

    @classmethod
    def _of(cls, hit: Mapping[str, Any], batch: Mapping[str, Any]) -> Hit:
        lab = sys.intern(hit["lab"])
        context = batch.get("deposits", {}).get(lab, {}).get(str(hit["deposit"]))
        # A run has half a million hits, and a frozen class's own constructor sets each field slowly.
        # With one field set first, all hits share the names of their fields, which halves their memory.
        made = object.__new__(cls)
        values = vars(made)
        values["usi"] = None
        values.update(hit, lab=lab, contact=batch.get("contacts", {}).get(lab), context=context)
        return made


@dataclass(frozen=True)
class Result:
    """One query spectrum's hits, best first, and exactly what they were drawn from."""

    id: str
    hits: Sequence[Hit]
    coverage: Coverage
    #: The spectrum's file as it was given, or its table's value of `file`.
    file: str | None = field(default=None, compare=False)

    @classmethod
    def _all_of(cls, batch: Mapping[str, Any]) -> list[Result]:
        """They get their coverage in `Answer._of`, since later batches can add to it."""
        of_labs = {name: batch.get(name, {}) for name in ("contacts", "deposits")}
        results = []
        for id, lines in batch["results"]:
            results.append(object.__new__(cls))
            vars(results[-1]).update(id=id, coverage=None, file=batch["file"], _unread=_UnreadHits(lines, of_labs))
        return results

    def _hit(self, place: int) -> Hit:
        """As `hits[place]`, without making the others."""
        unread: _UnreadHits | None = vars(self).get("_unread")
        return unread.one(place) if unread else self.hits[place]

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            """Most hits of a run are never looked at, so their objects are made at the first look."""
            if name == "hits" and (unread := vars(self).get("_unread")):
                vars(self).setdefault("hits", unread.all())
                vars(self)["_unread"] = None
            return object.__getattribute__(self, name)


class _UnreadHits:
    __slots__ = ("batch", "lines", "made")

    def __init__(self, lines: str, batch: Mapping[str, Any]) -> None:
        self.lines, self.batch = lines, batch
        self.made: dict[int, Hit] = {}

    def one(self, place: int) -> Hit:
        return self.made.setdefault(place, Hit._of(json.loads(self.lines.split("\n")[place]), self.batch))

    def all(self) -> list[Hit]:
        hits = json.loads("[" + self.lines.replace("\n", ",") + "]")
        return [self.made.get(place) or Hit._of(hit, self.batch) for place, hit in enumerate(hits)]


@dataclass(frozen=True, repr=False)
class Answer:
    """A result for each spectrum, in their order."""

    results: Sequence[Result]
    #: What all of the results cover. Unless it is `uneven`, each of them covers exactly this.
    coverage: Coverage
    #: What was wrong with the spectra that `skip_invalid` left out.
    skipped: Sequence[str]
    #: The options that were given, which `as_of` takes over.
    options: Mapping[str, Any] = field(default_factory=dict, compare=False)
    #: That of an identification.
    fdr: float | None = field(default=None, compare=False)

    @classmethod
    def _of(cls, batches: Sequence[Mapping[str, Any]], skipped: Sequence[str], options: Mapping[str, Any]) -> Answer:
        coverages = [Coverage._of(batch) for batch in batches]
        results: list[Result] = []
        for batch, coverage in zip(batches, coverages):
            for result in batch["results"]:
                vars(result)["coverage"] = coverage
            results += batch["results"]
        # A table's rows were sent file by file.
        if rows := [row for batch in batches for row in batch.get("rows", ())]:
            for sent, (result, row) in enumerate(zip(results, rows, strict=True)):
                vars(result).update(_sent=sent, _row=row)
            results.sort(key=lambda it: vars(it)["_row"])
        return cls(results, Coverage.common_to(coverages), skipped, options)

    def __iter__(self) -> Iterator[Result]:
        return iter(self.results)

    def __len__(self) -> int:
        return len(self.results)

    def __getitem__(self, place: int) -> Result:
        return self.results[place]

    def __repr__(self) -> str:
        return f"<Answer for {len(self)} spectra, {self.coverage}>"

    def to_pandas(self) -> pandas.DataFrame:
        """A row for each hit, and one for each spectrum without any, which has no rank.

        Each row names the labs that it missed, so a saved table is never silently incomplete.
        `frame.attrs["coverage"]` has the whole coverage.
        """
        import pandas

        unread = [vars(result).get("_unread") for result in self.results]
        if all(unread):
            return _frame_of_unread(self, unread)
        columns = {column.name: _HIT_KINDS.get(column.name, "text") for column in fields(Hit) if column.name != "context"}
        frame = frame_of_findings([(it, it.hits) for it in self.results], self.coverage, columns)
        ranks: list[int | None] = []
        for result in self.results:
            ranks += range(1, len(result.hits) + 1) or [None]
        frame.insert(1, "rank", pandas.Series(ranks, dtype="Int64"))
        return frame


def _frame_of_unread(answer: Answer, unread: Sequence[Any]) -> pandas.DataFrame:
    """The same table, without an object for each hit. A text that many rows have is made once."""
    import numpy
    import pandas

    of_labs = {id(it.batch): it.batch for it in unread}
    numbers, batches = {key: number for number, key in enumerate(of_labs)}, list(of_labs.values())
    found = _native.hit_columns([(numbers[id(it.batch)], it.lines) for it in unread])
    wholes = {name: numpy.frombuffer(cells, "int64").copy() for name, cells in found.items() if isinstance(cells, bytes)}

    def spread(cells: Sequence[Any], places: Any, kind: Kind = "text") -> Any:
        return pandas.array(cells, dtype=dtype_of(kind)).take(places, allow_fill=kind == "text")

    optional = ("rank", "charge", "matched_peaks", "deposit", "index")
    columns: dict[str, Any] = {name: pandas.arrays.IntegerArray(wholes[name], wholes["rank"] == 0) for name in optional}
    columns |= {name: wholes[name].view("float64") for name in ("score", "precursor_mz")}
    columns |= {name: spread(found[f"{name}s"], wholes[name]) for name in ("peptide", "usi")}
    columns |= {name: spread([getattr(it, name) for it in answer.results], wholes["result"]) for name in ("id", "file")}
    sources = [(batches[number], lab, str(deposit)) for number, lab, deposit in found["sources"]]
    contexts = [batch["deposits"].get(lab, {}).get(deposit, {}) for batch, lab, deposit in sources]
    of_sources = {"lab": [lab for _, lab, _ in sources], "contact": [batch["contacts"].get(lab) for batch, lab, _ in sources]}
    of_sources |= {name: [context.get(name) for context in contexts] for name in FIELDS}
    columns |= {name: spread(cells, wholes["source"]) for name, cells in of_sources.items()}
    coverages = {numbers[id(it.batch)]: result.coverage for it, result in zip(unread, answer.results)}
    of_batches = [coverage._columns(answer.coverage) for coverage in coverages.values()]
    places = numpy.array([numbers[id(it.batch)] for it in unread], "int64")[wholes["result"]]
    columns |= {name: spread([it[name] for it in of_batches], places, COVERAGE_KINDS.get(name, "text")) for name in COVERAGE_COLUMNS}
    names = ["id", "rank", *(it.name for it in fields(Hit) if it.name != "context"), *COVERAGE_COLUMNS, "file", *FIELDS]
    frame = pandas.DataFrame({name: columns[name] for name in names}, copy=False)
    frame.attrs["coverage"] = asdict(answer.coverage)
    return frame


def frame_of_findings(results: Sequence[tuple[Any, Sequence[Any]]], run: Coverage, columns: Mapping[str, Kind]) -> pandas.DataFrame:
    """Each result comes with what was found. `columns` are the fields of that, each with its kind."""
    # Column by column, since a dictionary for each row would take more memory than the hits do.
    rows: list[Any] = []
    places: list[int] = []
    for place, (_, found) in enumerate(results):
        rows += found or [None]
        places += [place] * (len(found) or 1)
    of_queries = [{"id": it.id, "file": it.file, **it.coverage._columns(run)} for it, _ in results]
    shared = {name: (COVERAGE_KINDS.get(name, "text"), [of_queries[place][name] for place in places]) for name in ["id", *COVERAGE_COLUMNS, "file"]}
    own = {name: (kind, [row and getattr(row, name) for row in rows]) for name, kind in columns.items()}
    contexts = [row.context if row else None for row in rows]
    of_contexts: Columns = {name: ("text", [context.get(name) if context else None for context in contexts]) for name in FIELDS}
    frame = frame_of({"id": shared["id"], **own, **shared, **of_contexts})
    frame.attrs["coverage"] = asdict(run)
    return frame
