"""The command's own client, which paces a run, tries again and fails over."""

from __future__ import annotations

import json
import warnings
from collections.abc import Callable, Generator, Mapping, Sequence
from itertools import islice
from typing import Any

from . import _native
from .errors import SpectrumError, UnevenCoverageWarning
from .spectra import Sample, entries_of
from .study import for_python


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

    def watch_filter(self, options: Mapping[str, Any]) -> Callable[[Mapping[str, int]], bool]:
        """Call it before a run, and its result with what the run has covered. That warns, and is true, if a correction may have made the run uneven."""
        if not options.get("where"):
            return lambda _: False
        request = to_json({**options, "spectra": []})
        watch = self.native.watch_filter(request)

        def is_uneven(covered: Mapping[str, int]) -> bool:
            if warning := self.native.filter_warning(request, watch, dict(covered)):
                warnings.warn(for_python(warning), UnevenCoverageWarning, stacklevel=4)
            return bool(warning)

        return is_uneven

    def run(self, samples: Sequence[Sample], request: str, skipped: list[str] | None, study: _native.Study | None) -> Generator[Any, None, None]:
        """Each batch's answer, as a gateway would give it, its `file` and the `rows` of its spectra in a table.
        But each result is an id, and its rows as lines of JSON.

        With a `study` it is an identification. A faulty spectrum is listed in `skipped`, or is an error without that list.
        """
        run = _native.Run(self.native, request, self._parallel, study)
        rows: list[int] = []
        try:
            if samples and isinstance(samples[0].source, _native.Shifts):
                run.take(samples[0].source)
            elif all(sample.is_file for sample in samples):
                run.read([sample.source for sample in samples], skipped is not None)
            else:
                _push_all(samples, run, skipped, rows)
            left = iter(rows)
            for file, results, answer in map(json.loads, run):
                yield answer | {"results": results, "file": samples[file].name, "rows": list(islice(left, len(results)))}
        finally:
            run.cancel()
        left_out, oddities = run.remarks
        if skipped is not None:
            skipped += left_out
        for oddity in oddities:
            warnings.warn(for_python(oddity), stacklevel=4)


def _push_all(samples: Sequence[Sample], run: _native.Run, skipped: list[str] | None, rows: list[int]) -> None:
    for file, sample in enumerate(samples):
        for place, entry in enumerate(entries_of(sample.source, sample.rows)):
            if not isinstance(entry, SpectrumError):
                rows += sample.rows[place : place + 1]
                if not run.push((file, place), sample.name, entry._fields(), entry._how()):
                    return
                continue
            fault = str(entry) if sample.name is None else f"{sample.name}: {entry}"
            if skipped is None:
                raise SpectrumError(f"{fault}; skip_invalid=True leaves such spectra out")
            skipped.append(fault)


def to_json(request: Mapping[str, Any]) -> str:
    return json.dumps(request, allow_nan=False)
