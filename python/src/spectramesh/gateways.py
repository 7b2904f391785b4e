"""The command's own client, which paces a run, tries again and fails over."""

from __future__ import annotations

import json
import warnings
from collections.abc import Generator, Mapping, Sequence
from typing import Any

from . import _native
from .errors import SpectrumError
from .spectra import Sample, entries_of


class Gateways:
    def __init__(self, urls: Sequence[str], token: str, ca: str | None, patience: float, parallel: int) -> None:
        if parallel < 1:
            raise ValueError("parallel must be at least 1")
        self.native = _native.Gateways(list(urls), token, ca, patience)
        self._parallel = parallel

    def post(self, endpoint: str, request: Mapping[str, Any]) -> Any:
        return json.loads(self.native.call(f"POST {endpoint}", to_json(request)))

    def get(self, endpoint: str, request: Mapping[str, Any]) -> Any:
        return json.loads(self.native.call(f"GET {endpoint}", to_json(request)))

    def lookup_all(self, request: Mapping[str, Any]) -> Any:
        """The answer of each batch, for any number of sequences."""
        return json.loads(self.native.lookup_all(to_json(request)))

    def run(self, samples: Sequence[Sample], request: str, skipped: list[str] | None, study: _native.Study | None) -> Generator[Any, None, None]:
        """Each batch's answer, as a gateway would give it, and its `file`. But each result is an id, and its rows as lines of JSON.

        With a `study` it is an identification. A faulty spectrum is listed in `skipped`, or is an error without that list.
        """
        run = _native.Run(self.native, request, self._parallel, study)
        try:
            if samples and isinstance(samples[0].source, _native.Shifts):
                run.take(samples[0].source)
            elif all(sample.is_file for sample in samples):
                run.read([sample.source for sample in samples], skipped is not None)
            else:
                _push_all(samples, run, skipped)
            for file, results, answer in map(json.loads, run):
                yield answer | {"results": results, "file": samples[file].name}
        finally:
            run.cancel()
        left_out, oddities = run.remarks
        if skipped is not None:
            skipped += left_out
        for oddity in oddities:
            warnings.warn(oddity, stacklevel=4)


def _push_all(samples: Sequence[Sample], run: _native.Run, skipped: list[str] | None) -> None:
    for file, sample in enumerate(samples):
        for place, entry in enumerate(entries_of(sample.source)):
            if not isinstance(entry, SpectrumError):
                if not run.push((file, place), entry._fields()):
                    return
                continue
            fault = str(entry) if sample.name is None else f"{sample.name}: {entry}"
            if skipped is None:
                raise SpectrumError(f"{fault}; skip_invalid=True leaves such spectra out")
            skipped.append(fault)


def to_json(request: Mapping[str, Any]) -> str:
    return json.dumps(request, allow_nan=False)
