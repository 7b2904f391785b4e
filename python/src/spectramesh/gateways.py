"""The command's own client, which paces a run, tries again and fails over."""

from __future__ import annotations

import json
import os
import warnings
from collections.abc import Generator, Mapping, Sequence
from typing import Any

from . import _native
from .errors import SpectrumError
from .spectra import entries_of


class Gateways:
    def __init__(self, urls: Sequence[str], token: str, ca: str | None, patience: float, parallel: int) -> None:
        if parallel < 1:
            raise ValueError("parallel must be at least 1")
        self._native = _native.Gateways(list(urls), token, ca, patience)
        self._parallel = parallel

    def post(self, endpoint: str, request: Mapping[str, Any]) -> Any:
        return json.loads(self._native.call(f"POST {endpoint}", _to_json(request)))

    def get(self, endpoint: str, request: Mapping[str, Any]) -> Any:
        return json.loads(self._native.call(f"GET {endpoint}", _to_json(request)))

    def lookup_all(self, request: Mapping[str, Any]) -> Any:
        """The answer of each batch, for any number of sequences."""
        return json.loads(self._native.lookup_all(_to_json(request)))

    def run(self, endpoint: str, spectra: Any, options: Mapping[str, Any], skipped: list[str] | None) -> Generator[Any, None, None]:
        """Each batch's answer, as the endpoint `search`, `sightings` or `identify` would give it. But each result is an id, and its rows as lines of JSON.

        A faulty spectrum is listed in `skipped`, or is an error without that list.
        """
        run = _native.Run(self._native, _to_json({**options, "spectra": []}), self._parallel, endpoint == "identify")
        try:
            if isinstance(spectra, (str, os.PathLike)):
                os.stat(spectra)  # For Python's own error, if there is no such file.
                run.read(spectra, skipped is not None)
            else:
                _push_all(spectra, run, skipped)
            for results, answer in map(json.loads, run):
                yield answer | {"results": results}
        finally:
            run.cancel()
        left_out, oddities = run.remarks
        if skipped is not None:
            skipped += left_out
        for oddity in oddities:
            warnings.warn(oddity, stacklevel=4)


def _push_all(spectra: Any, run: _native.Run, skipped: list[str] | None) -> None:
    for entry in entries_of(spectra):
        if not isinstance(entry, SpectrumError):
            if not run.push(**vars(entry)):
                return
        elif skipped is None:
            raise SpectrumError(f"{entry}; skip_invalid=True leaves such spectra out")
        else:
            skipped.append(str(entry))


def _to_json(request: Mapping[str, Any]) -> str:
    return json.dumps(request, allow_nan=False)
