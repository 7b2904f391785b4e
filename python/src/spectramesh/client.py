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
from .context import Where, lists_of, text_of
from .errors import BudgetWarning, MeshError, PartialAnswerWarning, SpectrumError, UnevenCoverageWarning
from .gateways import Gateways, to_json
from .identification import Identifications, MatchCollector
from .lookup import Lookup, ProteinLookup, ProteinPeptide, SequenceLookup
from .sightings import Sightings
from .spectra import Sample, kept, samples_of
from .study import FilePath, Study, check_fdr, errors_for_python, for_python, output_of, proteins_of
from .variants import Variants

#: They are sent, although they are the default, so that `search` can repeat an identification.
IDENTIFY_ISOTOPE_ERRORS = [0, 1, 2]
DEFAULT_FDR = 0.01
#: What the tables of proteins call spectra that have no file.
UNNAMED = "spectra"

#: An earlier answer, or its counts of deposits.
Earlier = Answer | Sightings | Mapping[str, int]


class Client:
    """A researcher's connection to a mesh.

    `url` is a gateway's address, or a list of them to fail over between. `ca` is a PEM file with
    the mesh's certificate authority. `patience` is for how many seconds to keep trying while
    nothing succeeds, and `parallel` is the most batches that are in flight at once.

    Without `url`, `token` or `ca`, it reads `SPECTRAMESH_URL`, `SPECTRAMESH_TOKEN` and `SPECTRAMESH_CA`, as the command does.
    With no token at all, it has that of `spectramesh login`, which is sent only to that mesh's gateways.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        patience: float = 30,
        parallel: int = 64,
    ) -> None:
        if url is None and (exported := os.environ.get("SPECTRAMESH_URL")):
            url = exported.split(",")
        urls = [url] if isinstance(url, str) else url
        token = os.environ.get("SPECTRAMESH_TOKEN") or None if token is None else token
        ca = ca or os.environ.get("SPECTRAMESH_CA")
        if token is None and (login := _native.saved_login(urls)):
            urls, token, ca = login[0], login[1], ca or login[2]
        if urls is None:
            raise ValueError("give `url`, or set SPECTRAMESH_URL")
        if token is None:
            raise ValueError("give `token`, or set SPECTRAMESH_TOKEN")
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
        as_of: Earlier | None = None,
        after: Earlier | None = None,
        where: Where | None = None,
        # It gets a few faulty spectra past; that gain was not measured. It is off so that none is
        # left out unnoticed. Turn it on once you have read the faults. See journal/file-formats.md.
        skip_invalid: bool = False,
    ) -> Answer:
        """Searches one path or several, a table, or spectra from pyteomics, matchms, spectrum_utils or this package.

        A table of pandas or polars has a row for each spectrum, with `precursor_mz`, `mz` and `intensity`, and
        perhaps `charge`, `id` and `file`.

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
        return self._search_all(samples_of(spectra), self._plan("search", options, as_of, after), skip_invalid, as_of, after)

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
        as_of: Earlier | None = None,
        after: Earlier | None = None,
        where: Where | None = None,
        skip_invalid: bool = False,  # As in `search`.
    ) -> Sightings:
        """Asks which labs have seen each spectrum, how often, and since when.

        By default a lab's spectrum matches with a score of 0.7 and 6 peaks, at isotope errors from -2
        to 2, and each batch waits 10 s for slow labs. The other options are those of `search`.
        """
        options = {
            "min_score": min_score,
            "min_matched_peaks": min_matched_peaks,
            "deadline_ms": deadline_ms,
            **_tolerances(precursor_ppm, precursor_da, isotope_errors, fragment_da, fragment_ppm),
            **_selection(labs, exclude_labs, as_of, after, where),
        }
        return Sightings._of(self._search_all(samples_of(spectra), self._plan("sightings", options, as_of, after), skip_invalid, as_of, after))

    def identify(
        self,
        spectra: Any,
        *,
        fdr: float | None = None,
        fasta: FilePath | None = None,
        background: FilePath | None = None,
        look_up_proteins: bool = False,  # The command's flag says what it gains, and why it is off.
        output: FilePath | None = None,
        parquet: bool = False,
        precursor_ppm: float | None = None,
        precursor_da: float | None = None,
        isotope_errors: Sequence[int] | None = None,
        fragment_da: float | None = None,
        fragment_ppm: float | None = None,
        deadline_ms: int = 5000,
        labs: str | Iterable[str] | None = None,
        exclude_labs: str | Iterable[str] | None = None,
        as_of: Earlier | None = None,
        after: Earlier | None = None,
        where: Where | None = None,
        skip_invalid: bool = False,  # As in `search`.
    ) -> Identifications:
        """Searches each spectrum with a decoy, and gives its best match a verdict and a q-value.

        The options are those of `search`, but the isotope errors are 0, 1 and 2 by default. Give a
        whole run at once, since the q-values are counted over it. Among a few spectra none can be
        `identified`. A match that is only `confident` is a candidate, and `confident_q_value`
        estimates how many of those are wrong. `fdr` is that of `as_of` by default, or else 0.01.

        Several files, or a table's values of `file`, are counted together, and each is also judged by itself.
        `fasta` and `background` give the result its `proteins` and `samples`. `output` is a folder for all the
        command's files, which `merge` can pool with others, and `parquet` adds the typed ones.
        `look_up_proteins` sends the labs the peptides of `fasta`, so that a protein without a hit can be `not_detected`.
        """
        if fdr is None:
            fdr = as_of.fdr if isinstance(as_of, Answer) and as_of.fdr else DEFAULT_FDR
        check_fdr(fdr)
        if look_up_proteins and fasta is None:
            raise ValueError("`look_up_proteins` works only with `fasta`")
        options = {
            **_tolerances(precursor_ppm, precursor_da, isotope_errors, fragment_da, fragment_ppm),
            "deadline_ms": deadline_ms,
            **_selection(labs, exclude_labs, as_of, after, where),
        }
        samples, matches = samples_of(spectra), MatchCollector()
        options = {"isotope_errors": IDENTIFY_ISOTOPE_ERRORS} | self._plan("identify", options, as_of, after)
        names = [UNNAMED if sample.name is None else sample.name for sample in samples]
        with errors_for_python():
            study = _native.Study(names, _request(options), fdr, proteins_of(fasta, background), look_up_proteins, output_of(output, parquet))
        if shortfall := study.begin(self._gateways.native, all(sample.is_file for sample in samples)):
            warnings.warn(shortfall, BudgetWarning, stacklevel=2)
        answer = replace(self._search_all(samples, options, skip_invalid, as_of, after, (study, matches)), fdr=fdr)
        with errors_for_python():
            q_values, results, correction = study.finish(self._gateways.native, len(answer.skipped))
        if correction:
            answer = replace(answer, coverage=replace(answer.coverage, uneven=True))
            warnings.warn(for_python(correction), UnevenCoverageWarning, stacklevel=2)
        return matches.finish(answer, q_values, Study(*json.loads(results)))

    def variants(self, spectra: Any, fasta: FilePath, *, background: FilePath | None = None, fdr: float | None = None, **options: Any) -> Variants:
        """Identifies the spectra, and searches those without a confident match for one substitution or modification.

        `fasta` has the known proteins, and stays on this computer. So does `background`, whose peptides are no
        variants of those. The options are those of `identify`, but for `output`.
        """
        if "output" in options:
            raise TypeError("variants takes no `output`; the command writes a folder with variants.tsv")
        # Both searches need them, and an iterator can be read only once.
        options |= {name: list(value) for name, value in options.items() if isinstance(value, Iterator)}
        options["where"] = lists_of(options.get("where"))
        tolerances = _tolerances(*map(options.get, ("precursor_ppm", "precursor_da", "isotope_errors", "fragment_da", "fragment_ppm")))
        of_background = None if background is None else _text_of(background)
        shifts = _native.Shifts(_text_of(fasta), of_background, _request(_repeated("identify", tolerances, options.get("as_of"))))
        spectra = kept(spectra)
        found = self.identify(spectra, fdr=fdr, **options)
        # A candidate is judged against the usual ten peptides, whatever the search of `as_of` had.
        fixed = {"isotope_errors": [0], "k": 10, "distinct": "peptide", "min_score": 0}
        options = {"deadline_ms": 5000, **options, **fixed, "skip_invalid": False}
        if isinstance(as_of := options.get("as_of"), Answer):
            options["as_of"] = replace(as_of, options={**as_of.options, **fixed})
        variants = Variants._of(samples_of(spectra), found, shifts, lambda guesses: self.search(guesses, **options))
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
        check_filter = self._gateways.watch_filter(options)
        found = SequenceLookup._of(self._gateways.lookup_all({"sequences": list(dict.fromkeys(sequences)), **options}))
        is_uneven = check_filter(found.coverage.covered)
        if not found.coverage.has_all_wanted:
            warnings.warn(str(found.coverage), PartialAnswerWarning, stacklevel=3)
        elif found.coverage.uneven:
            warnings.warn(str(found.coverage), UnevenCoverageWarning, stacklevel=3)
        return replace(found, coverage=replace(found.coverage, uneven=True)) if is_uneven else found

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

    def _plan(self, endpoint: str, options: Mapping[str, Any], as_of: Earlier | None, after: Earlier | None) -> dict[str, Any]:
        """The options that are sent."""
        given = _repeated(endpoint, options, as_of)
        if given.get("as_of") == {}:
            raise ValueError("the search of `as_of` covered no lab")
        if earlier := _described(after):
            request, warning = json.loads(self._gateways.native.drop_outdated_counts(earlier, _request(given)))
            given = _options_in(request)
            if warning:
                warnings.warn(for_python(warning), stacklevel=3)
        return given

    def _search_all(
        self,
        samples: Sequence[Sample],
        options: Mapping[str, Any],
        skip_invalid: bool,
        as_of: Earlier | None,
        after: Earlier | None,
        identifying: tuple[_native.Study, MatchCollector] | None = None,
    ) -> Answer:
        study, matches = identifying or (None, None)
        skipped: list[str] = []
        answers = []
        # A study watches the filter itself, since its tables must know of a correction.
        check_filter = self._gateways.watch_filter({} if study else options)
        # The run has no name here, so that an interruption drops it, which cancels it.
        for batch in self._gateways.run(samples, _request(options), skipped if skip_invalid else None, study):
            results = Result._all_of(batch)
            if matches:
                matches.add(results, batch["assessments"])
            answers.append(batch | {"results": results, "assessments": None})
        if not answers:
            raise SpectrumError("there is no MS2 spectrum to search")

        self._list_retired_meanwhile(answers)
        answer = Answer._of(answers, skipped, options)
        is_uneven = check_filter(answer.coverage.covered)
        native, later = self._gateways.native, json.dumps([{**options, "spectra": []}, answer.coverage._as_sent()])
        if (earlier := _described(after)) and (failure := json.loads(native.check_counts(earlier, later))):
            raise MeshError(for_python(failure))
        for cause in native.differences(earlier, later) if (earlier := _described(as_of)) else ():
            warnings.warn(f"the hits may differ from the earlier answer's, because {for_python(cause).replace('its file', 'it')}", stacklevel=3)
        if not answer.coverage.has_all_wanted:
            warnings.warn(str(answer.coverage), PartialAnswerWarning, stacklevel=3)
        elif answer.coverage.uneven:
            warnings.warn(str(answer.coverage), UnevenCoverageWarning, stacklevel=3)
        return replace(answer, coverage=replace(answer.coverage, uneven=True)) if is_uneven else answer


def _request(options: Mapping[str, Any]) -> str:
    return to_json({**options, "context": True, "spectra": []})


def _options_in(request: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in request.items() if name not in ("context", "spectra")}


def _described(earlier: Earlier | None) -> str | None:
    """As the command saves a search. Bare counts have no options and no era, and are taken on trust."""
    if not isinstance(earlier, (Answer, Sightings)):
        return None
    return json.dumps({"coverage": earlier.coverage._as_sent(), "options": earlier.options, "uneven_coverage": earlier.coverage.uneven})


def _repeated(endpoint: str, options: Mapping[str, Any], as_of: Earlier | None) -> dict[str, Any]:
    """The options that were given, and the others of the earlier answer."""
    given = {name: value for name, value in options.items() if value is not None}
    return _options_in(json.loads(_native.repeat(endpoint, _request(given), _described(as_of))))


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
    as_of: Earlier | None,
    after: Earlier | None,
    where: Where | None,
) -> dict[str, Any]:
    return {"labs": _names(labs), "exclude_labs": _names(exclude_labs), "as_of": _counts(as_of), "after": _counts(after), "where": lists_of(where)}


def _names(labs: str | Iterable[str] | None) -> list[str] | None:
    if labs is None:
        return None
    return [labs] if isinstance(labs, str) else list(labs)


def _counts(earlier: Earlier | None) -> dict[str, int] | None:
    if earlier is None:
        return None
    return dict(earlier.coverage.covered if isinstance(earlier, (Answer, Sightings)) else earlier)
