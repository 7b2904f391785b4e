"""Query spectra from files and from other packages' objects."""

from __future__ import annotations

import gzip
import io
import math
import os
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import IO, Any, cast

from .errors import SpectrumError


@dataclass(frozen=True)
class Spectrum:
    """A raw MS/MS spectrum. Its peaks may be in any order."""

    precursor_mz: float
    mz: Sequence[float]
    intensity: Sequence[float]
    charge: int | None = None
    id: str = ""


def entries_of(source: Any) -> Iterator[Spectrum | SpectrumError]:
    """Each MS2 spectrum of a path, of one spectrum or of many, or what is wrong with it."""
    prefix = ""
    if isinstance(source, (str, os.PathLike)):
        prefix, source = f"{source}, ", _read(source)
    elif isinstance(source, (Mapping, Spectrum)) or hasattr(source, "peaks"):
        source = [source]
    ms2 = (entry for entry in source if not isinstance(entry, Mapping) or entry.get("ms level", 2) == 2)
    for place, entry in enumerate(ms2):
        try:
            yield _convert(entry, f"index={place}")
        except (TypeError, ValueError) as fault:
            yield SpectrumError(f"{prefix}spectrum {place}: {fault}")


def _convert(entry: Any, unnamed: str) -> Spectrum:
    if isinstance(entry, Spectrum):
        entry = vars(entry)
    if hasattr(entry, "peaks"):  # matchms
        name = entry.get("title") or entry.get("id") or entry.get("spectrum_id")
        precursor, charge = entry.get("precursor_mz"), entry.get("charge")
        mz, intensity = entry.peaks.mz, entry.peaks.intensities
    elif not isinstance(entry, Mapping):
        raise TypeError(f"a {type(entry).__name__} is not a spectrum")
    elif "params" in entry:  # pyteomics, from MGF
        params = entry["params"]
        name, charge = params.get("title"), params.get("charge")
        precursor = (params.get("pepmass") or [None])[0]
        mz, intensity = entry["m/z array"], entry["intensity array"]
    elif "ms level" in entry:  # pyteomics, from mzML
        if any("numpress" in term.lower() for term in entry):
            raise ValueError("its peaks are packed with numpress; pip install pynumpress")
        first = entry.get("precursorList", {}).get("precursor", [{}])[0]
        ion = first.get("selectedIonList", {}).get("selectedIon", [{}])[0]
        name, precursor, charge = entry.get("id"), ion.get("selected ion m/z"), ion.get("charge state")
        mz, intensity = entry.get("m/z array", []), entry.get("intensity array", [])
    else:
        name, precursor, charge = entry.get("id"), entry.get("precursor_mz"), entry.get("charge")
        mz, intensity = entry.get("mz"), entry.get("intensity")

    if precursor is None or not 0 < float(precursor) < math.inf:
        raise ValueError("it has no precursor m/z")
    mz, intensity = _finite(mz), _finite(intensity)
    if len(mz) != len(intensity):
        raise ValueError(f"it has {len(mz)} m/z values but {len(intensity)} intensities")
    return Spectrum(float(precursor), mz, intensity, _charge(charge), str(name or unnamed)[:250])


def _finite(values: Any) -> list[float]:
    numbers = [float(value) for value in (values.tolist() if hasattr(values, "tolist") else values)]
    if not all(map(math.isfinite, numbers)):
        raise ValueError("a peak is not a finite number")
    return numbers


def _charge(charge: Any) -> int | None:
    """None, 0 and several all mean unknown."""
    charges = list(charge) if isinstance(charge, (list, tuple)) else [charge or 0]
    if any(int(each) < 0 for each in charges):
        raise ValueError("its charge is negative")
    return int(charges[0]) or None if len(charges) == 1 else None


def _read(path: str | os.PathLike[str]) -> Iterator[Mapping[str, Any]]:
    with open(path, "rb") as raw:
        file = cast(IO[bytes], gzip.open(raw)) if raw.peek(2).startswith(b"\x1f\x8b") else raw
        try:
            is_xml = file.read(256).lstrip(b"\xef\xbb\xbf \t\r\n").startswith(b"<")
            file.seek(0)
            if is_xml:
                yield from _mzml(file)
            else:
                yield from _mgf(io.TextIOWrapper(file, "utf-8-sig", errors="replace"))
        except Exception as fault:
            raise SpectrumError(f"{path} cannot be read to its end: {fault}") from fault


def _mzml(file: IO[bytes]) -> Any:
    from pyteomics import mzml

    class Reader(mzml.MzML):  # type: ignore[misc]
        def decode_data_array(self, source: str, compression_type: Any = None, dtype: Any = float) -> Any:
            # Numpress yields doubles, which pyteomics would narrow to the array's declared width.
            is_numpress = "numpress" in str(compression_type).lower()
            return super().decode_data_array(source, compression_type, float if is_numpress else dtype)

    return Reader(file, use_index=False)


def _mgf(lines: Iterable[str]) -> Iterator[Mapping[str, Any]]:
    """pyteomics' own reader stops at `CHARGE=2.0+`, and says nothing of an entry that is cut off."""
    shared: dict[str, str] = {}
    fields = shared
    peaks: list[list[str]] = []
    for line in map(str.strip, lines):
        if line == "BEGIN IONS":
            if fields is not shared:
                raise ValueError("an entry has no END IONS")
            fields, peaks = {"CHARGE": shared.get("CHARGE", "")}, []
        elif line == "END IONS" and fields is not shared:
            sign = -1 if "-" in fields["CHARGE"] else 1
            yield {
                "id": fields.get("TITLE"),
                "precursor_mz": next(iter(fields.get("PEPMASS", "").split()), None),
                "charge": [sign * int(whole) for whole in re.findall(r"(\d+)(?:\.\d*)?", fields["CHARGE"])],
                "mz": [peak[0] for peak in peaks],
                "intensity": [peak[1] for peak in peaks if len(peak) > 1],
            }
            fields = shared
        elif "=" in line and not line[0].isdigit():
            name, _, value = line.partition("=")
            fields[name.upper()] = value
        elif line and line[0] not in "#;!/" and fields is not shared:
            peaks.append(line.split())
    if fields is not shared:
        raise ValueError("its last entry is cut off")
