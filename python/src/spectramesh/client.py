"""Searching any number of spectra."""

from __future__ import annotations

import gzip
import json
import os
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, Literal

from . import _native
from .answer import Answer, Coverage, Result
from .context import Where, includes, lists_of, text_of
from .errors import MeshError, PartialAnswerWarning, SpectrumError, UnevenCoverageWarning
from .gateways import Gateways
from .identification import Identifications, MatchCollector
from .lookup import Lookup, ProteinLookup, ProteinPeptide, SequenceLookup
from .sightings import Sightings, as_earlier_answer
from .variants import Variants

#: They are sent, although they are the default, so that `search` can repeat an identification.
IDENTIFY_ISOTOPE_ERRORS = [0, 1, 2]
DEFAULT_FDR = 0.01
RESTORED = "the directory may have been restored since, and have given numbers again"


class Client:
    """A researcher's connection to a mesh.

    `url` is a gateway's address, or a list of them to fail over between. `ca` is a PEM file with
    the mesh's certificate authority. `patience` is for how many seconds to keep trying while
    nothing succeeds, and `parallel` is the most batches that are in flight at once.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        ca: str | os.PathLike[str] | None = None,
        patience: float = 30,
        parallel: int = 64,
    ) -> None:
        urls = [url] if isinstance(url, str) else url
        self._gateways = Gateways(urls, token, os.fspath(ca) if ca else None, patience, parallel)

    @classmethod
    def from_mesh(cls, directory: str | os.PathLike[str]) -> Client:
        """The first researcher of a mesh that `spectramesh up --dir` started."""
        mesh = json.loads((Path(directory) / "mesh.json").read_text())
        return cls(mesh["gateways"], mesh["researchers"][0]["token"], ca=mesh.get("authority"))

    def search(
        self,
        spectra: Any,
        *,
        k: int | None = None,
        distinct: Literal["peptide", "spectrum"] | None = None,
        precursor_ppm: float | None = None,
        precursor_da: float | None = None,
        isotope_errors: Sequence[int] | None = None,
        fragment_da: float | None = None,
        fragment_ppm: float | None = None,
        min_score: float | None = None,
        deadline_ms: int | None = None,
        labs: str | Iterable[str] | None = None,
        exclude_labs: str | Iterable[str] | None = None,
        as_of: Answer | Mapping[str, int] | None = None,
        after: Answer | Mapping[str, int] | None = None,
        where: Where | None = None,
        # It gets a few faulty spectra past; that gain was not measured. It is off so that none is
        # left out unnoticed. Turn it on once you have read the faults. See journal/file-formats.md.
        skip_invalid: bool = False,
    ) -> Answer:
        """Searches a path (MGF or mzML), or spectra from pyteomics, matchms or this package.

        The defaults are the best 10 peptides, with 20 ppm for precursors and 0.02 for fragments,
        and a deadline of 1 s for each batch. The answer may be partial: see its `coverage`.

        `labs` and `exclude_labs` choose labs by name. `as_of` searches exactly what an earlier
        answer covered, and `after` only the deposits that it did not. Both take the answer or its
        `coverage.covered`. Given the answer, `as_of` also takes over the options that you leave out.

        `where={"organism": "human", "origin": ["clinical", "environmental"]}` searches only the
        deposits that have one of the given values in every named field of their context.
        """
        options = {
            "k": k,
            "distinct": distinct,
            **_tolerances(precursor_ppm, precursor_da, isotope_errors, fragment_da, fragment_ppm),
            "min_score": min_score,
            "deadline_ms": deadline_ms,
            **_selection(labs, exclude_labs, as_of, after, where),
        }
        options = _with_earlier_options(options, as_of)
        return self._search_all("search", spectra, options, skip_invalid, as_of, after)

    def seen(
        self,
        spectra: Any,
        *,
        min_score: float | None = None,
        min_matched_peaks: int | None = None,
        precursor_ppm: float | None = None,
        precursor_da: float | None = None,
        isotope_errors: Sequence[int] | None = None,
        fragment_da: float | None = None,
        fragment_ppm: float | None = None,
        deadline_ms: int | None = None,
        labs: str | Iterable[str] | None = None,
        exclude_labs: str | Iterable[str] | None = None,
        as_of: Sightings | Answer | Mapping[str, int] | None = None,
        after: Sightings | Answer | Mapping[str, int] | None = None,
        where: Where | None = None,
        skip_invalid: bool = False,  # As in `search`.
    ) -> Sightings:
        """Asks which labs have seen each spectrum, how often, and since when.

        By default a lab's spectrum matches with a score of 0.7 and 6 peaks, at isotope errors from -2
        to 2, and each batch waits 10 s for slow labs. The other options are those of `search`.
        """
        repeated, continued = as_earlier_answer(as_of), as_earlier_answer(after)
        options = {
            "min_score": min_score,
            "min_matched_peaks": min_matched_peaks,
            "deadline_ms": deadline_ms,
            **_tolerances(precursor_ppm, precursor_da, isotope_errors, fragment_da, fragment_ppm),
            **_selection(labs, exclude_labs, repeated, continued, where),
        }
        options = json.loads(_native.for_sightings(json.dumps({**_with_earlier_options(options, repeated), "spectra": []}, allow_nan=False)))
        del options["spectra"]
        return Sightings._of(self._search_all("sightings", spectra, options, skip_invalid, repeated, continued))

    def identify(
        self,
        spectra: Any,
        *,
        fdr: float | None = None,
        precursor_ppm: float | None = None,
        precursor_da: float | None = None,
        isotope_errors: Sequence[int] | None = None,
        fragment_da: float | None = None,
        fragment_ppm: float | None = None,
        deadline_ms: int = 5000,
        labs: str | Iterable[str] | None = None,
        exclude_labs: str | Iterable[str] | None = None,
        as_of: Answer | Mapping[str, int] | None = None,
        after: Answer | Mapping[str, int] | None = None,
        where: Where | None = None,
        skip_invalid: bool = False,  # As in `search`.
    ) -> Identifications:
        """Searches each spectrum with a decoy, and gives its best match a verdict and a q-value.

        The options are those of `search`, but the isotope errors are 0, 1 and 2 by default. Give a
        whole run at once, since the q-values are counted over it. Among a few spectra none can be
        `identified`. A match that is only `confident` is a candidate, and `confident_q_value`
        estimates how many of those are wrong. `fdr` is that of `as_of` by default, or else 0.01.
        """
        if fdr is None:
            fdr = as_of.fdr if isinstance(as_of, Answer) and as_of.fdr else DEFAULT_FDR
        if not 0 < fdr < 1:
            raise ValueError("fdr must lie between 0 and 1; 0.01 is 1%")
        options = {
            **_tolerances(precursor_ppm, precursor_da, isotope_errors, fragment_da, fragment_ppm),
            "deadline_ms": deadline_ms,
            **_selection(labs, exclude_labs, as_of, after, where),
        }
        options = _with_earlier_options(options, as_of)
        if options["isotope_errors"] is None:
            options["isotope_errors"] = IDENTIFY_ISOTOPE_ERRORS
        matches = MatchCollector()
        answer = self._search_all("identify", spectra, options, skip_invalid, as_of, after, matches)
        return matches.finish(replace(answer, fdr=fdr), fdr)

    def variants(self, spectra: Any, fasta: str | os.PathLike[str], *, fdr: float | None = None, **options: Any) -> Variants:
        """Identifies the spectra, and searches those without a confident match for one substitution or modification.

        `fasta` has the known proteins, and stays on this computer. The options are those of `identify`.
        """
        # Both searches need them, and an iterator can be read only once.
        options |= {name: list(value) for name, value in options.items() if isinstance(value, Iterator)}
        options["where"] = lists_of(options.get("where"))
        tolerances = ("precursor_ppm", "precursor_da", "fragment_da", "fragment_ppm", "isotope_errors")
        of_guesses = _with_earlier_options({name: options.get(name) for name in tolerances}, options.get("as_of"))
        shifts = _native.Shifts(_text_of(fasta), json.dumps({"spectra": [], **of_guesses}, default=list))
        spectra = list(spectra) if isinstance(spectra, Iterator) else spectra
        found = self.identify(spectra, fdr=fdr, **options)
        # A candidate is judged against the usual ten peptides, whatever the search of `as_of` had.
        fixed = {"isotope_errors": [0], "k": 10, "distinct": "peptide", "min_score": 0}
        options = {"deadline_ms": 5000, **options, **fixed, "skip_invalid": False}
        if isinstance(as_of := options.get("as_of"), Answer):
            options["as_of"] = replace(as_of, options={**as_of.options, **fixed})
        variants = Variants._of(spectra, found, shifts, lambda guesses: self.search(guesses, **options))
        both = Coverage.common_to([found.coverage, variants.coverage])
        if both.retired_meanwhile or (both.uneven and both.has_all_wanted):
            warnings.warn(str(both), UnevenCoverageWarning, stacklevel=2)
        return variants

    def lookup(self, peptide: str, *, where: Where | None = None, deadline_ms: int = 1000) -> Lookup:
        """Asks which labs hold a peptide, given in ProForma. The answer may be partial: see its `coverage`."""
        chosen: dict[str, Any] = {"where": text_of(where)} if where else {"context": True}
        answer = self._gateways.get("peptides", {"peptide": peptide, "deadline_ms": deadline_ms, **chosen})
        for doubt in answer.get("warnings", ()):
            warnings.warn(doubt, stacklevel=2)
        found = Lookup._of(answer)
        if not found.coverage.has_all_wanted:
            warnings.warn(str(found.coverage), PartialAnswerWarning, stacklevel=2)
        return found

    def lookup_sequences(
        self, sequences: str | Iterable[str], *, where: Where | None = None, deadline_ms: int = 5000
    ) -> SequenceLookup:
        """Asks which labs hold any form of any number of bare sequences, with I and L alike."""
        return self._lookup_all(_names(sequences) or [], where, deadline_ms)

    def lookup_proteins(
        self,
        fasta: str | os.PathLike[str],
        *,
        background: str | os.PathLike[str] | None = None,
        semi_tryptic: bool = False,
        where: Where | None = None,
        deadline_ms: int = 5000,
    ) -> ProteinLookup:
        """Looks up the tryptic peptides of a FASTA file, and marks those that the file `background` has too.

        The proteins are cut on this computer, as the command does it.
        """
        request = {"fasta": _text_of(fasta), "background": background and _text_of(background), "semi_tryptic": semi_tryptic}
        peptides = [
            ProteinPeptide(protein["accession"], it["start"], it["end"], it["sequence"], it.get("background"))
            for protein in json.loads(_native.digest(json.dumps(request)))["proteins"]
            for it in protein["peptides"]
        ]
        found = self._lookup_all([peptide.sequence for peptide in peptides], where, deadline_ms)
        return ProteinLookup(found.results, found.contacts, found.coverage, found.contexts, peptides)

    def _lookup_all(self, sequences: Sequence[str], where: Where | None, deadline_ms: int) -> SequenceLookup:
        if not sequences:
            raise ValueError("give at least one sequence")
        options = {"where": lists_of(where), "context": True, "deadline_ms": deadline_ms}
        found = SequenceLookup._of(self._gateways.lookup_all({"sequences": list(dict.fromkeys(sequences)), **options}))
        if not found.coverage.has_all_wanted:
            warnings.warn(str(found.coverage), PartialAnswerWarning, stacklevel=3)
        elif found.coverage.uneven:
            warnings.warn(str(found.coverage), UnevenCoverageWarning, stacklevel=3)
        return found

    def retired(self, coverage: Coverage, lab: str) -> list[int]:
        """The deposits of `lab` that were left out as retired. It asks a gateway if `coverage` omits them."""
        if lab not in coverage.retired_omitted:
            return list(coverage.retired.get(lab, ()))
        omitted = coverage.retired_omitted[lab]
        whole = self._gateways.get("retired", {"lab": lab, "version": omitted["version"]})
        # The rest lie beyond the count that the lab was covered at.
        return sorted(whole["retired"])[: omitted["count"]]

    def _list_retired_meanwhile(self, answers: Sequence[Any]) -> None:
        """Puts into the answers the omitted lists that differ between them, so that the difference can be named."""
        batches = [Coverage._of(answer) for answer in answers]
        for lab in {lab for batch in batches for lab in batch.retired_omitted}:
            if len({batch._retired_count(lab) for batch in batches if lab in batch.covered}) == 1:
                continue
            lists: dict[tuple[str, int], list[int]] = {}
            for batch, answer in zip(batches, answers):
                if omitted := batch.retired_omitted.get(lab):
                    if (key := (omitted["version"], omitted["count"])) not in lists:
                        try:
                            lists[key] = self.retired(batch, lab)
                        except MeshError:  # The hits are still good, and the run is marked as uneven.
                            break
                    labs = answer["coverage"]
                    labs["retired"] = {**labs.get("retired", {}), lab: lists[key]}
                    labs["retired_omitted"] = {name: it for name, it in labs["retired_omitted"].items() if name != lab}

    def _current_coverage(self, options: Mapping[str, Any]) -> Coverage:
        """It costs no budget, because no lab is asked about a spectrum without peaks."""
        deadline = {name: value for name, value in options.items() if name == "deadline_ms"}
        empty = {"precursor_mz": 500.0, "mz": [], "intensity": []}
        return Coverage._of(self._gateways.post("search", {"spectra": [empty], **deadline}))

    def _renumbered(self, counts: Mapping[str, int], earlier: Answer | Mapping[str, int] | None, now: Coverage) -> list[str]:
        """The labs whose `counts` may no longer mean what they did. Bare counts have no era, and are taken on trust."""
        if not isinstance(earlier, Answer) or earlier.coverage.era == now.era:
            return []
        if earlier.coverage.era is None or now.era is None:
            return [lab for lab, count in counts.items() if count]
        eras = f"{earlier.coverage.era},{now.era}".split(",")
        return list(self._gateways.post("renumbered", {"eras": eras, "counts": dict(counts)})["labs"])

    def _search_all(
        self,
        endpoint: str,
        spectra: Any,
        options: Mapping[str, Any],
        skip_invalid: bool,
        as_of: Answer | Mapping[str, int] | None,
        after: Answer | Mapping[str, int] | None,
        matches: MatchCollector | None = None,
    ) -> Answer:
        given = {name: value for name, value in options.items() if value is not None}
        if given.get("as_of") == {}:
            raise ValueError("the search of `as_of` covered no lab")
        if isinstance(after, Answer) and not includes(after.options.get("where") or {}, given.get("where", {})):
            cause = "the earlier answer's `where` may have left out some that are wanted now"
            warnings.warn(f"in spite of `after`, all deposits are searched, because {cause}", stacklevel=3)
            del given["after"]
        elif isinstance(after, Answer) and (labs := self._renumbered(given["after"], after, self._current_coverage(given))):
            warnings.warn(f"in spite of `after`, all deposits are searched where {RESTORED}: {', '.join(labs)}", stacklevel=3)
            given["after"] = {lab: count for lab, count in given["after"].items() if lab not in labs}
        skipped: list[str] = []
        answers = []
        # The run has no name here, so that an interruption drops it, which cancels it.
        for batch in self._gateways.run(endpoint, spectra, {**given, "context": True}, skipped if skip_invalid else None):
            results = Result._all_of(batch)
            if matches:
                matches.add(results, batch["assessments"])
            answers.append(batch | {"results": results, "assessments": None})
        if not answers:
            raise SpectrumError("there is no MS2 spectrum to search")

        self._list_retired_meanwhile(answers)
        answer = Answer._of(answers, skipped, given)
        if labs := self._renumbered(given.get("after", {}), after, answer.coverage):
            raise MeshError(f"`after` may have missed deposits, because {RESTORED}: {', '.join(labs)}; search again")
        causes = _differences(as_of, answer) if isinstance(as_of, Answer) else []
        if labs := self._renumbered(given.get("as_of", {}), as_of, answer.coverage):
            causes.append(f"{RESTORED}: {', '.join(labs)}")
        for cause in causes:
            warnings.warn(f"the hits may differ from the earlier answer's, because {cause}", stacklevel=3)
        if not answer.coverage.has_all_wanted:
            warnings.warn(str(answer.coverage), PartialAnswerWarning, stacklevel=3)
        elif answer.coverage.uneven:
            warnings.warn(str(answer.coverage), UnevenCoverageWarning, stacklevel=3)
        return answer


def _differences(earlier: Answer, later: Answer) -> list[str]:
    """Why a repeated search may have other hits, as the command finds it."""

    def described(answer: Answer) -> str:
        coverage = {name: getattr(answer.coverage, name) for name in ("covered", "missing", "retired", "retired_omitted")}
        return json.dumps([{**answer.options, "spectra": []}, coverage])

    return _native.differences(described(earlier), earlier.coverage.uneven, described(later))


def _text_of(path: str | os.PathLike[str]) -> str:
    content = Path(path).read_bytes()
    return (gzip.decompress(content) if content.startswith(b"\x1f\x8b") else content).decode(errors="replace")


def _tolerances(
    precursor_ppm: float | None, precursor_da: float | None, isotope_errors: Sequence[int] | None, fragment_da: float | None, fragment_ppm: float | None
) -> dict[str, Any]:
    return {
        "precursor_ppm": precursor_ppm,
        "precursor_da": precursor_da,
        "isotope_errors": None if isotope_errors is None else list(isotope_errors),
        "fragment_da": fragment_da,
        "fragment_ppm": fragment_ppm,
    }


def _selection(
    labs: str | Iterable[str] | None,
    exclude_labs: str | Iterable[str] | None,
    as_of: Answer | Mapping[str, int] | None,
    after: Answer | Mapping[str, int] | None,
    where: Where | None,
) -> dict[str, Any]:
    return {"labs": _names(labs), "exclude_labs": _names(exclude_labs), "as_of": _counts(as_of), "after": _counts(after), "where": lists_of(where)}


def _names(labs: str | Iterable[str] | None) -> list[str] | None:
    if labs is None:
        return None
    return [labs] if isinstance(labs, str) else list(labs)


def _counts(earlier: Answer | Mapping[str, int] | None) -> dict[str, int] | None:
    if earlier is None:
        return None
    return dict(earlier.coverage.covered if isinstance(earlier, Answer) else earlier)


def _with_earlier_options(options: Mapping[str, Any], earlier: Answer | Mapping[str, int] | None) -> dict[str, Any]:
    saved = dict(earlier.options) if isinstance(earlier, Answer) else {}
    # The earlier choice of labs is in its coverage, and a tolerance in either unit replaces the earlier one.
    replaced = ["labs", "exclude_labs"]
    for units in (["precursor_ppm", "precursor_da"], ["fragment_ppm", "fragment_da"]):
        if any(options[unit] is not None for unit in units):
            replaced += units
    return {name: saved.get(name) if value is None and name not in replaced else value for name, value in options.items()}
