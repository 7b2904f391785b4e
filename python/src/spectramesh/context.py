"""What curators say of their deposits' samples."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from numbers import Integral
from typing import Any

FIELDS = ["organism", "tissue", "disease", "country", "collected", "instrument", "fragmentation", "label", "dataset", "origin"]

#: A field to its value.
Context = Mapping[str, str]
#: A field to the value, or to one of the values, that a deposit must have.
Where = Mapping[str, "str | Iterable[str]"]


@dataclass(frozen=True)
class ContextCount:
    """So many of a lab's spectra are from deposits with this context. It is empty if their curators gave none."""

    context: Context
    spectra: int


def lists_of(where: Where | None) -> dict[str, list[str]] | None:
    if where is None:
        return None
    if not isinstance(where, Mapping):
        raise TypeError('where takes a dict, such as {"organism": "human"}')
    return {field: _texts(field, values) for field, values in where.items()}


def _texts(field: str, values: object) -> list[str]:
    """A year may be given as a number. The mesh checks a date, but would search any other field for the text `None` or `nan`."""
    listed = [values] if isinstance(values, (str, bytes)) or not isinstance(values, Iterable) else list(values)
    for value in listed:
        if field != "collected" and (isinstance(value, bool) or not isinstance(value, (str, Integral))):
            raise TypeError(f"where takes texts, and has {value!r} for {field}; to search for any {field}, leave the field out")
    # `str` gives the name of an enum's member, and not the text that it is.
    return [str.__str__(value) if isinstance(value, str) else str(value) for value in listed]


def text_of(where: Where) -> str:
    """As the look-up of one peptide takes it."""
    lists = lists_of(where) or {}
    if not all(lists.values()):
        raise ValueError("where lists no value for a field; list one, or leave the field out")
    return ";".join(f"{field}={value}".replace(";", ";;") for field, values in lists.items() for value in values)


def counts_of(labs: Sequence[Mapping[str, Any]], answer: Mapping[str, Any]) -> dict[str, list[ContextCount]]:
    """For the labs that have contexts. The one with most spectra comes first."""

    def of_lab(row: Mapping[str, Any]) -> list[ContextCount]:
        known = answer.get("deposits", {}).get(row["lab"], {})
        counts = [ContextCount(known[deposit], spectra) for deposit, spectra in row["by_context"].items() if deposit in known]
        return sorted(counts, key=lambda count: -count.spectra)

    return {row["lab"]: of_lab(row) for row in labs if "by_context" in row}


def cell_of(context: Context | None) -> str:
    """As in the tables of the command."""
    return ", ".join(f"{field}={value}" for field, value in sorted((context or {}).items()))


def counts_cell(counts: Iterable[ContextCount]) -> str:
    return "; ".join(sorted(f"{cell_of(count.context) or 'no context'} ({count.spectra})" for count in counts))
