"""Which labs hold a peptide, any form of some sequences, or parts of some proteins."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, field
from typing import TYPE_CHECKING, Any

from .answer import Coverage
from .context import ContextCount, counts_cell, counts_of
from .tables import frame_of_rows, kinds

if TYPE_CHECKING:
    import pandas

#: Lab to each peptide that it holds, to its count of spectra at any charge.
Forms = Mapping[str, Mapping[str, int]]
#: Lab to the contexts of those spectra. A lab that gives no contexts is absent.
Contexts = Mapping[str, Sequence[ContextCount]]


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
    #: For a peptide without modifications: the other forms of its sequence, with I and L alike.
    other_forms: Forms = field(default_factory=dict)
    #: Those of the spectra in `labs`.
    contexts: Contexts = field(default_factory=dict)

    @classmethod
    def _of(cls, answer: Mapping[str, Any]) -> Lookup:
        labs = {count["lab"]: count["spectra"] for count in answer["labs"]}
        other_forms, contexts = _forms(answer.get("other_forms", ())), counts_of(answer["labs"], answer)
        return cls(answer["peptide"], labs, answer.get("contacts", {}), Coverage._of(answer), other_forms, contexts)


@dataclass(frozen=True)
class SequenceLookup:
    """Exact counts of every form of some sequences, over the labs and deposits that `coverage` lists."""

    #: Each sequence that was asked for, to the covered labs that hold it.
    results: Mapping[str, Forms]
    contacts: Mapping[str, str]
    coverage: Coverage
    #: By sequence, for all its forms together.
    contexts: Mapping[str, Contexts]

    @classmethod
    def _of(cls, answers: Sequence[Mapping[str, Any]]) -> SequenceLookup:
        results = {result["sequence"]: _forms(result["labs"]) for answer in answers for result in answer["results"]}
        contacts = {lab: contact for answer in answers for lab, contact in answer.get("contacts", {}).items()}
        contexts = {result["sequence"]: counts_of(result["labs"], answer) for answer in answers for result in answer["results"]}
        return cls(results, contacts, Coverage.common_to([Coverage._of(answer) for answer in answers]), contexts)

    def to_pandas(self) -> pandas.DataFrame:
        """A row for each form at each lab, and one with 0 spectra for each sequence that no covered lab holds."""
        return self._frame([{"sequence": sequence} for sequence in self.results])

    def _frame(self, asked: Sequence[Mapping[str, Any]]) -> pandas.DataFrame:
        rows: list[list[Any]] = []
        coverage = [self.coverage.status, len(self.coverage.missing)]
        for head in asked:
            labs, contexts = self.results[head["sequence"]].items(), self.contexts[head["sequence"]]
            held: list[list[Any]] = [[lab, form, spectra, self.contacts.get(lab)] for lab, forms in labs for form, spectra in forms.items()]
            rows += [[*head.values(), *cells, *coverage, counts_cell(contexts.get(cells[0], ()))] for cells in held or [[None, None, 0, None]]]
        names = [*asked[0], "lab", "peptide", "spectra", "contact", "status", "missing_lab_count", "sequence_contexts"]
        frame = frame_of_rows(names, kinds(whole="start end spectra missing_lab_count"), rows)
        frame.attrs["coverage"] = asdict(self.coverage)
        return frame


@dataclass(frozen=True)
class ProteinPeptide:
    """A part of a protein."""

    #: The protein's accession.
    protein: str
    #: Its first and last residue in the protein, from 1.
    start: int
    end: int
    sequence: str
    #: A protein of the background that has it too. It is then no evidence of `protein`.
    background: str | None = None


@dataclass(frozen=True)
class ProteinLookup(SequenceLookup):
    """The look-up of all the peptides of some proteins."""

    peptides: Sequence[ProteinPeptide]

    def to_pandas(self) -> pandas.DataFrame:
        """The table of `spectramesh lookup --fasta`."""
        return self._frame([vars(peptide) for peptide in self.peptides])


def _forms(labs: Sequence[Mapping[str, Any]]) -> Forms:
    return {count["lab"]: count["forms"] for count in labs}
