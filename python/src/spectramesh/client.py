"""Searching any number of spectra."""

from __future__ import annotations

import json
import os
import warnings
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal

from .answer import Answer
from .errors import PartialAnswerWarning, SpectrumError
from .gateways import Gateways
from .spectra import entries_of

BATCH_SPECTRA = 200
BATCH_PEAKS = 250_000


class Client:
    """A researcher's connection to a mesh.

    `url` is a gateway's address, or a list of them to fail over between. `ca` is a PEM file with
    the mesh's certificate authority. `patience` is for how many seconds to keep trying while
    nothing succeeds, and `parallel` is how many batches are in flight at once.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        ca: str | os.PathLike[str] | None = None,
        patience: float = 30,
        parallel: int = 4,
    ) -> None:
        urls = [url] if isinstance(url, str) else url
        self._gateways = Gateways(urls, token, os.fspath(ca) if ca else None, patience)
        self._parallel = parallel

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
        skip_invalid: bool = False,
    ) -> Answer:
        """Searches a path (MGF or mzML), or spectra from pyteomics, matchms or this package.

        The defaults are the best 10 peptides, with 20 ppm for precursors and 0.02 for fragments,
        and a deadline of 1 s for each batch. The answer may be partial: see its `coverage`.

        `labs` and `exclude_labs` choose labs by name. `as_of` searches exactly what an earlier
        answer covered, and `after` only the deposits that it did not. Both take the answer or its
        `coverage.covered`.
        """
        options = {
            "k": k,
            "distinct": distinct,
            "precursor_ppm": precursor_ppm,
            "precursor_da": precursor_da,
            "isotope_errors": None if isotope_errors is None else list(isotope_errors),
            "fragment_da": fragment_da,
            "fragment_ppm": fragment_ppm,
            "min_score": min_score,
            "deadline_ms": deadline_ms,
            "labs": _names(labs),
            "exclude_labs": _names(exclude_labs),
            "as_of": _counts(as_of),
            "after": _counts(after),
        }
        given = {name: value for name, value in options.items() if value is not None}
        skipped: list[str] = []
        answers = []
        in_flight: deque[Future[Any]] = deque()
        with ThreadPoolExecutor(self._parallel) as pool:
            for batch in _batches(spectra, skipped if skip_invalid else None):
                if len(in_flight) == self._parallel:
                    answers.append(in_flight.popleft().result())
                in_flight.append(pool.submit(self._gateways.search, {"spectra": batch, **given}))
            answers += [future.result() for future in in_flight]
        if not answers:
            raise SpectrumError("there is no MS2 spectrum to search")

        answer = Answer._of(answers, skipped)
        if not answer.coverage.has_all_wanted:
            warnings.warn(str(answer.coverage), PartialAnswerWarning, stacklevel=2)
        return answer


def _names(labs: str | Iterable[str] | None) -> list[str] | None:
    if labs is None:
        return None
    return [labs] if isinstance(labs, str) else list(labs)


def _counts(earlier: Answer | Mapping[str, int] | None) -> dict[str, int] | None:
    if earlier is None:
        return None
    return dict(earlier.coverage.covered if isinstance(earlier, Answer) else earlier)


def _batches(spectra: Any, skipped: list[str] | None) -> Iterator[list[dict[str, Any]]]:
    batch, peaks = [], 0
    for entry in entries_of(spectra):
        if isinstance(entry, SpectrumError):
            if skipped is None:
                raise SpectrumError(f"{entry}; skip_invalid=True leaves such spectra out")
            skipped.append(str(entry))
            continue
        batch.append(vars(entry))
        peaks += len(entry.mz)
        if len(batch) == BATCH_SPECTRA or peaks >= BATCH_PEAKS:
            yield batch
            batch, peaks = [], 0
    if batch:
        yield batch
