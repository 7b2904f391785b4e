"""Which labs hold a peptide."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from .answer import Coverage


@dataclass(frozen=True)
class Lookup:
    """Exact counts over the labs and deposits that `coverage` lists."""

    #: What was looked up, in canonical ProForma.
    peptide: str
    #: Each covered lab that holds the peptide, to its count of spectra at any charge.
    labs: Mapping[str, int]
    #: Lab to whom to write to.
    contacts: Mapping[str, str]
    coverage: Coverage

    @classmethod
    def _of(cls, answer: Mapping[str, Any]) -> Lookup:
        labs = {count["lab"]: count["spectra"] for count in answer["labs"]}
        return cls(answer["peptide"], labs, answer.get("contacts", {}), Coverage._of(answer))
