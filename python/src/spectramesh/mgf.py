"""MGF, read by the rules of the command line (docs/reference/formats.md).

pyteomics' own reader stops at `CHARGE=2.0+`, and says nothing of an entry that is cut off.
"""

from __future__ import annotations

import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

#: `float` is too forgiving: it takes "1_0", and the digits of other scripts.
_NUMBER = r"[+-]?(?:[0-9]+(?:\.[0-9]*)?|\.[0-9]+)(?:[eE][+-]?[0-9]+)?"
#: An m/z, an intensity, and whatever follows them.
_PEAK = re.compile(rf'({_NUMBER})[ \t]+({_NUMBER})(?=$|[ \t;"])\s*(.*)')
_BEGIN = re.compile(r"BEGIN IONS($|[ \t\x1a])", re.IGNORECASE)
_END = re.compile(r"END IONS($|[ \t\x1a])", re.IGNORECASE)
#: Ion mobility comes as `1/K0=0.9`, so a digit alone does not make a peak.
_FIELD = re.compile(r"((?:[0-9]/|(?![0-9]))[^=]*)=(.*)")
#: Between entries prose is harmless, but these mean that an entry has lost its first line, or that XML was joined on.
_DEBRIS = re.compile(r"[0-9]|BEGIN IONS|END IONS|</spectrum>|</scan>", re.IGNORECASE)
_COMMENT = re.compile(r"[#;!]|(?<!\S)/")
_NO_CHARGE = {"", "+", "and", "or", "mr", "none", "null", "na", "unknown"}


class StrayLine(ValueError):
    """A fault between entries, which takes no entry's index."""


@dataclass
class _Entry:
    default_charge: str
    fields: dict[str, list[str]] = field(default_factory=dict)
    peaks: list[str] = field(default_factory=list)


def entries(lines: Iterable[str]) -> Iterator[dict[str, Any] | ValueError]:
    """Each spectrum, or what is wrong with it. Raises ValueError if the rest is out of reach."""
    entry: _Entry | None = None
    default_charge, has_begun, is_debris_reported = "", False, False
    for untrimmed in lines:
        # Files that were joined with `cat` have byte order marks in the middle too.
        line = untrimmed.removeprefix("\ufeff").strip()
        if "\0" in line:
            raise ValueError("it is damaged: it has zero bytes in its text; copy it again")
        if not line or _COMMENT.match(line):
            continue
        if _BEGIN.match(line):
            if entry:
                yield ValueError("END IONS is missing before the next BEGIN IONS")
            entry, has_begun, is_debris_reported = _Entry(default_charge), True, False
        elif entry and _END.match(line):
            try:
                yield _spectrum(entry)
            except ValueError as fault:
                yield fault
            entry = None
        elif found := _FIELD.match(line):
            key, value = found[1].strip().upper(), found[2].strip()
            if entry:
                entry.fields.setdefault(key, []).append(value)
            elif key == "CHARGE":
                default_charge = value
        elif entry:
            entry.peaks.append(line)
        elif not untrimmed.endswith("\n") and "BEGIN IONS".startswith(line):
            raise ValueError("its last entry is cut off")
        # Before the first entry, Mascot takes numbers as a peptide mass fingerprint.
        elif _DEBRIS.match(line) and not is_debris_reported and (has_begun or not line[0].isdigit()):
            is_debris_reported = True
            yield StrayLine(f'"{line[:120]}" belongs to no entry; its BEGIN IONS is missing or damaged')
    if entry:
        raise ValueError("its last entry is cut off")
    if not has_begun:
        raise ValueError("it is neither MGF nor mzML")


def _spectrum(entry: _Entry) -> dict[str, Any]:
    fields = entry.fields
    # Mascot allows `PEPMASS=m/z intensity charge`. Further such lines are of co-isolated ions.
    precursors = [_COMMENT.split(value)[0].split() for value in fields.get("PEPMASS", [])]
    precursors = [words for words in precursors if words and number_in("PEPMASS", words[0])]
    precursor = precursors[0] if precursors else ["0"]
    in_peptide = re.findall(r"/([0-9]+)$", fields.get("SEQ", [""])[0])
    stated = [charges_in(" ".join(words)) for words in (fields.get("CHARGE", []), precursor[2:3], in_peptide)]
    charges = next(filter(None, stated), None) or charges_in("" if "CHARGE" in fields else entry.default_charge)
    peaks = [peak for line in entry.peaks for peak in _peaks(line)]
    return {
        "id": next(filter(None, reversed(fields.get("TITLE", []))), None),
        "precursor_mz": float(precursor[0]),
        "charge": charges,
        "mz": [mz for mz, _ in peaks],
        "intensity": [intensity for _, intensity in peaks],
    }


def number_in(name: str, text: str) -> float:
    if not re.fullmatch(_NUMBER, text):
        raise ValueError(f'{name} must be a number, not "{text[:120]}"')
    return float(text)


def charges_in(text: str) -> list[int]:
    """The charges in `2`, `2+`, `+2`, `2.0+` or `2+ and 3+`. Zero is no charge."""
    charges = []
    for word in re.split(r"[ \t,;/|]", text):
        if word.lower() in _NO_CHARGE:
            continue
        value = number_in("the charge", re.sub(r"[+-]$", "", word))
        if value < 0 or (value > 0 and word.endswith("-")):
            raise ValueError("its charge is negative")
        if not value.is_integer() or value > 255:
            raise ValueError(f'"{text[:120]}" is not a charge; write it like 2+')
        if value:
            charges.append(int(value))
    return charges


def _peaks(line: str) -> Iterator[tuple[float, float]]:
    """A line has one peak and perhaps a remark, or several peaks that semicolons part."""
    rest = line
    while found := _PEAK.match(rest):
        yield float(found[1]), float(found[2])
        if not re.match(r";\s*[0-9]", found[3]):
            return
        rest = found[3][1:].lstrip()
    raise ValueError(f'the peak "{line[:120]}" is malformed; give an m/z and an intensity')
