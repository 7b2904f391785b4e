"""Query spectra from files and from other packages' objects."""

from __future__ import annotations

import math
import os
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain, islice
from typing import Any

from . import _native
from .errors import SpectrumError

MAX_PRECURSOR_MZ = 40_000
MAX_ID_BYTES = 1024
MAX_CHARGE = 255
#: The least number that a 32-bit float rounds to infinity.
INFINITE_INTENSITY = 2.0**128 - 2.0**103
#: Terms of mzML.
MS_LEVEL, CHARGE, SELECTED_ION_MZ, OLD_MZ, WINDOW_TARGET = "MS:1000511", "MS:1000041", "MS:1000744", "MS:1000040", "MS:1000827"
FILTER_STRING, PROFILE = "MS:1000512", "MS:1000128"


@dataclass(frozen=True)
class Spectrum:
    """A raw MS/MS spectrum. Its peaks may be in any order."""

    precursor_mz: float
    mz: Sequence[float]
    intensity: Sequence[float]
    charge: int | None = None
    id: str = ""

    def _fields(self) -> tuple[float, Sequence[float], Sequence[float], int | None, str]:
        return self.precursor_mz, self.mz, self.intensity, self.charge, self.id

    def _how(self) -> tuple[bool, bool]:
        """Whether it is known to be an ion trap's, and to be a profile."""
        return False, False


@dataclass(frozen=True)
class _Scan(Spectrum):
    """A spectrum whose source says that it is an ion trap's, or a profile."""

    how: tuple[bool, bool] = (False, False)

    def _how(self) -> tuple[bool, bool]:
        return self.how


@dataclass(frozen=True)
class Sample:
    """Spectra that are judged as one file."""

    #: A file's path, or a table's value of `file`.
    name: str | None
    #: A path, or any number of spectra.
    source: Any
    #: For a table, the place of each spectrum in it.
    rows: Sequence[int] = ()

    @property
    def is_file(self) -> bool:
        return isinstance(self.source, (str, os.PathLike))


def samples_of(source: Any) -> list[Sample]:
    """Of a path or several, of a table with a row for each spectrum, of one spectrum or of many."""
    if isinstance(source, (str, os.PathLike)):
        source = [source]
    if isinstance(source, _native.Shifts):
        return [Sample(None, source)]
    if hasattr(source, "columns"):
        return _samples_of_table(source)
    if _is_one_spectrum(source):
        return [Sample(None, [source])]
    rest = iter(source)
    first = list(islice(rest, 1))
    if not (first and isinstance(first[0], (str, os.PathLike))):
        # Even what is no iterator may give its items only once, as a progress bar around a stream does.
        return [Sample(None, chain(first, rest))]
    paths = [os.fspath(path) for path in chain(first, rest)]
    for path in paths:
        os.stat(path)  # For Python's own error, if there is no such file.
    return [Sample(path, path) for path in paths]


def kept(source: Any) -> Any:
    """The same source of spectra, in a form that can be read twice."""
    is_stream = not (isinstance(source, (str, os.PathLike)) or hasattr(source, "columns") or _is_one_spectrum(source))
    return list(source) if is_stream else source


def _samples_of_table(table: Any) -> list[Sample]:
    if lacking := [name for name in ("precursor_mz", "mz", "intensity") if name not in table.columns]:
        raise SpectrumError(f"the table lacks {', '.join(lacking)}; give it a row for each spectrum, with lists in mz and intensity")
    if hasattr(table, "to_dicts"):  # polars
        rows = table.to_dicts()
    else:
        rows = table.astype(object).where(table.notna(), None).to_dict("records")
    files: dict[str | None, dict[int, Any]] = {}
    for place, row in enumerate(rows):
        name, id = (None if row.get(column) is None else str(row[column]) for column in ("file", "id"))
        files.setdefault(name, {})[place] = {**row, "id": id}
    return [Sample(name, list(own.values()), list(own)) for name, own in files.items()]


def _is_one_spectrum(source: Any) -> bool:
    return isinstance(source, (Mapping, Spectrum)) or hasattr(source, "peaks") or hasattr(source, "precursor_charge")


def entries_of(source: Any, rows: Sequence[int] = ()) -> Iterator[Spectrum | SpectrumError]:
    """Each MS2 spectrum of a sample's source, or what is wrong with it. `rows` are the sample's."""
    if isinstance(source, (str, os.PathLike)):
        yield from (SpectrumError(it) if isinstance(it, str) else Spectrum(*it) for it in _native.Reader(source))
        return
    for place, entry in zip(rows, source) if rows else enumerate(filter(_is_ms2, source)):
        try:
            yield _convert(entry, f"index={place}")
        except (TypeError, ValueError, OverflowError) as fault:
            yield SpectrumError(f"spectrum {place}: {fault}")


def _term(terms: Mapping[str, Any], accession: str, name: str) -> Any:
    """pyteomics keys a term by whatever the file calls it, and keeps its accession on the key."""
    keys = (key for key in terms if getattr(key, "accession", None) == accession)
    return terms.get(next(keys, name))


def _is_from_mzml(entry: Any) -> bool:
    return isinstance(entry, Mapping) and ("ms level" in entry or "defaultArrayLength" in entry)


def _is_ms2(entry: Any) -> bool:
    """Where mzML gives no level, a precursor tells."""
    if not _is_from_mzml(entry):
        return True
    try:
        return float(_term(entry, MS_LEVEL, "ms level")) == 2
    except (TypeError, ValueError):
        return bool(entry.get("precursorList", {}).get("precursor"))


def _convert(entry: Any, unnamed: str) -> Spectrum:
    if isinstance(entry, Spectrum):
        entry = vars(entry)
    if hasattr(entry, "peaks"):  # matchms
        name = entry.get("title") or entry.get("id") or entry.get("spectrum_id")
        precursor, charge = entry.get("precursor_mz"), entry.get("charge")
        mz, intensity = entry.peaks.mz, entry.peaks.intensities
    elif hasattr(entry, "precursor_charge"):  # spectrum_utils
        name, precursor, charge = entry.identifier, entry.precursor_mz, entry.precursor_charge
        mz, intensity = entry.mz, entry.intensity
    elif not isinstance(entry, Mapping):
        raise TypeError(f"a {type(entry).__name__} is not a spectrum")
    elif "params" in entry:  # pyteomics, from MGF
        params = entry["params"]
        name, charge = params.get("title"), params.get("charge")
        precursor = (params.get("pepmass") or [None])[0]
        mz, intensity = entry["m/z array"], entry["intensity array"]
    elif _is_from_mzml(entry):  # pyteomics, from mzML
        if any("numpress" in term.lower() for term in entry):
            raise ValueError("its peaks are packed with numpress; pip install pynumpress")
        first = entry.get("precursorList", {}).get("precursor", [{}])[0]
        ion = first.get("selectedIonList", {}).get("selectedIon", [{}])[0]
        target = _term(first.get("isolationWindow", {}), WINDOW_TARGET, "isolation window target m/z")
        name, charge = entry.get("id"), _term(ion, CHARGE, "charge state")
        precursor = _term(ion, SELECTED_ION_MZ, "selected ion m/z") or _term(ion, OLD_MZ, "m/z") or target
        mz, intensity = entry.get("m/z array", []), entry.get("intensity array", [])
        if entry.get("defaultArrayLength") and len(mz) == 0:
            raise ValueError("its m/z array is missing or empty")
    else:
        name, precursor, charge = entry.get("id"), entry.get("precursor_mz"), entry.get("charge")
        mz, intensity = entry.get("mz"), entry.get("intensity")

    if precursor is None or not 0 < float(precursor) <= MAX_PRECURSOR_MZ:
        raise ValueError(f"it has no precursor m/z above 0 and at most {MAX_PRECURSOR_MZ}")
    mz, intensity = _finite(mz, math.inf), _finite(intensity, INFINITE_INTENSITY)
    if len(mz) != len(intensity):
        raise ValueError(f"it has {len(mz)} m/z values but {len(intensity)} intensities")
    label = str(name or unnamed).encode(errors="replace")[:MAX_ID_BYTES].decode(errors="ignore")
    fields = float(precursor), mz, intensity, _charge(charge), label
    return _Scan(*fields, how) if _is_from_mzml(entry) and any(how := _how_measured(entry)) else Spectrum(*fields)


def _how_measured(entry: Mapping[str, Any]) -> tuple[bool, bool]:
    """Thermo's filter string starts with the analyser."""
    lines = (_term(it, FILTER_STRING, "filter string") for it in (entry, *entry.get("scanList", {}).get("scan", ())))
    return any(str(it).startswith("ITMS ") for it in lines), _term(entry, PROFILE, "profile spectrum") is not None


def _finite(values: Any, infinite: float) -> list[float]:
    numbers = [float(value) for value in (values.tolist() if hasattr(values, "tolist") else values)]
    if not all(abs(number) < infinite for number in numbers):
        raise ValueError("a peak is not a finite number")
    return numbers


def _charge(charge: Any) -> int | None:
    """None, 0 and several all mean unknown."""
    charges = list(charge) if isinstance(charge, (list, tuple)) else [charge or 0]
    if not all(float(each).is_integer() for each in charges):
        raise ValueError("its charge is not a whole number")
    if any(int(each) < 0 for each in charges):
        raise ValueError("its charge is negative")
    if any(int(each) > MAX_CHARGE for each in charges):
        raise ValueError(f"its charge is over {MAX_CHARGE}")
    return int(charges[0]) or None if len(set(charges)) == 1 else None
