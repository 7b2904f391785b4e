"""mzML, read by the rules of the command line (docs/reference/formats.md).

pyteomics' own reader goes by the names of terms, and ends at the first faulty spectrum.
"""

from __future__ import annotations

import base64
import codecs
import io
import re
import struct
import sys
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, cast
from xml.etree.ElementTree import Element, XMLPullParser

from .mgf import charges_in, number_in

MS_LEVEL = "MS:1000511"
SELECTED_ION_MZ = "MS:1000744"
OLD_MZ = "MS:1000040"
WINDOW_TARGET = "MS:1000827"
CHARGE = "MS:1000041"
_ARRAYS = {"MS:1000514": "mz", "MS:1000515": "intensity"}
_NUMBERS = {"MS:1000521": "f", "MS:1000523": "d", "MS:1000519": "i", "MS:1000522": "q"}
_NUMPRESS = {
    **dict.fromkeys(["MS:1002312", "MS:1002746", "MS:1003783"], "decode_linear"),
    **dict.fromkeys(["MS:1002313", "MS:1002747", "MS:1003784"], "decode_pic"),
    **dict.fromkeys(["MS:1002314", "MS:1002748", "MS:1003785"], "decode_slof"),
}
_ZLIB = {"MS:1000574", "MS:1002746", "MS:1002747", "MS:1002748", "MS:1003088"}
_SHUFFLED_ZSTD = "MS:1003781"
_ZSTD = {"MS:1003780", _SHUFFLED_ZSTD, "MS:1003783", "MS:1003784", "MS:1003785"}
#: Prediction and dictionaries.
_UNSUPPORTED = {"MS:1003089", "MS:1003090", "MS:1003782"}
_MAX_ARRAY_BYTES = 8_000_000
#: Some converters leave the `&` of a file's path unescaped.
_BARE_AMPERSAND = re.compile(r"&(?!(?:amp|lt|gt|quot|apos|#[0-9]+|#x[0-9a-fA-F]+);)")
_POSSIBLE_ROOT_END = re.compile(r"</(?:\w+:)?(?:indexed)?mzML\s*>")
_BETWEEN_DOCUMENTS = re.compile(r"\A(?:[\s\ufeff]|<!--.*?-->|<\?(?!xml\s).*?\?>)+", re.DOTALL)

#: Accessions and their values.
_Terms = list[tuple[str, str]]
_Groups = dict[str, _Terms]

#: The name of an error handler. What a file declares as its encoding is often untrue.
ELSE_LATIN_1 = "spectramesh.latin-1"


def _as_latin_1(error: Any) -> tuple[str, int]:
    return error.object[error.start : error.end].decode("latin-1"), error.end


codecs.register_error(ELSE_LATIN_1, _as_latin_1)


def entries(text: Iterable[str]) -> Iterator[dict[str, Any] | ValueError]:
    """Each MS2 spectrum, or what is wrong with it. Raises if the rest is out of reach."""
    groups: _Groups = {}
    for element in _elements(text):
        if element.tag == "mzML":
            groups.clear()
        elif element.tag == "referenceableParamGroup":
            groups[element.get("id", "")] = _terms(element, groups)
        elif element.tag == "spectrum" and _is_ms2(element, groups):
            try:
                yield _spectrum(element, groups)
            except ValueError as fault:
                yield fault


def _elements(text: Iterable[str]) -> Iterator[Element]:
    """Each element as it ends, without its namespace. Only a spectrum or a group keeps its children."""
    parents: list[Element] = []
    holders = 0
    for event, element in _events(text):
        if event == "start":
            element.tag = element.tag.rpartition("}")[2]
            if holders and element.tag == "spectrum":
                raise ValueError("one spectrum lies inside another")
        is_holder = element.tag in ("spectrum", "referenceableParamGroup")
        if event == "start":
            parents.append(element)
            holders += is_holder
            continue
        parents.pop()
        holders -= is_holder
        yield element
        if parents and not holders:
            parents[-1].remove(element)


def _events(text: Iterable[str]) -> Iterator[tuple[str, Element]]:
    """Files that were joined with `cat` hold several documents. Each has a parser of its own."""
    parser: Any = None
    rest, depth = "", 0
    for piece in text:
        rest += piece
        while True:
            if parser is None:
                # The parser allows nothing before the declaration.
                rest = _BETWEEN_DOCUMENTS.sub("", rest)
                if ">" not in rest or rest.startswith("<!--"):
                    break
                parser = XMLPullParser(["start", "end"])
            # An entity may go on in the next piece, but not past a tag's end.
            root_end = _POSSIBLE_ROOT_END.search(rest)
            cut = root_end.end() if root_end else rest.rfind(">") + 1
            parser.feed(_BARE_AMPERSAND.sub("&amp;", rest[:cut]))
            rest = rest[cut:]
            if root_end and hasattr(parser, "flush"):
                parser.flush()
            for event, element in parser.read_events():
                depth += 1 if event == "start" else -1
                yield event, element
            if not root_end:
                break
            if depth == 0:
                parser.close()
                parser = None
    if parser or rest:
        parser = parser or XMLPullParser(["start", "end"])
        parser.feed(rest)
        parser.close()
        yield from parser.read_events()


def _terms(element: Element | None, groups: _Groups) -> _Terms:
    """Its own, and those of the groups that it refers to."""
    terms = []
    for child in () if element is None else element:
        if child.tag == "cvParam":
            terms.append((child.get("accession", ""), child.get("value", "").strip()))
        elif child.tag == "referenceableParamGroupRef":
            terms += groups.get(child.get("ref", ""), [])
    return terms


def _is_ms2(spectrum: Element, groups: _Groups) -> bool:
    """Where the file gives no level, a precursor tells."""
    try:
        return number_in("the MS level", dict(_terms(spectrum, groups))[MS_LEVEL]) == 2
    except (KeyError, ValueError):
        return spectrum.find(".//precursor") is not None


def _spectrum(element: Element, groups: _Groups) -> dict[str, Any]:
    # Further selected ions are co-isolated species.
    ion = _terms(element.find(".//selectedIon"), groups)
    window = dict(_terms(element.find(".//precursor[1]/isolationWindow"), groups))
    selected = dict(ion).get(SELECTED_ION_MZ) or dict(ion).get(OLD_MZ)
    spectrum: dict[str, Any] = {
        "id": element.get("id"),
        "precursor_mz": number_in("the selected ion m/z", selected or "0")
        or number_in("the isolation window's target", window.get(WINDOW_TARGET) or "0"),
        "charge": charges_in(" ".join(value for accession, value in ion if accession == CHARGE)),
        "mz": [],
        "intensity": [],
    }
    for array in element.iter("binaryDataArray"):
        terms = dict(_terms(array, groups))
        if name := _first_of(_ARRAYS, terms):
            spectrum[name] = _decode(array.findtext("binary", ""), terms)
    if element.get("defaultArrayLength", "0") != "0" and not spectrum["mz"]:
        raise ValueError("its m/z array is missing or empty")
    return spectrum


def _first_of(meanings: dict[str, str], terms: dict[str, str]) -> str | None:
    return next((meanings[accession] for accession in terms if accession in meanings), None)


def _decode(text: str, terms: dict[str, str]) -> list[float]:
    letters = "".join(text.split()).rstrip("=")
    if letters and not _UNSUPPORTED.isdisjoint(terms):
        raise ValueError("its compression is not supported; convert the file with zlib")
    try:
        packed = base64.b64decode(letters + "=" * (-len(letters) % 4), validate=True)
        if packed and not _ZLIB.isdisjoint(terms):
            packed = zlib.decompress(packed)
    except (ValueError, zlib.error) as fault:
        raise ValueError(f"an array of its peaks is damaged: {fault}") from fault
    if packed and not _ZSTD.isdisjoint(terms):
        packed = _unpack_zstd(packed)
    if not packed:
        return []
    if decoder := _first_of(_NUMPRESS, terms):
        return _unpack_numpress(packed, decoder)
    number = _first_of(_NUMBERS, terms)
    if number is None:
        raise ValueError("the type of number of its peaks is missing or unknown")
    count, rest = divmod(len(packed), struct.calcsize(f"<{number}"))
    if rest:
        raise ValueError("an array of its peaks ends in the middle of a number")
    if _SHUFFLED_ZSTD in terms:
        # The numbers' first bytes come first, then all their second bytes, and so on.
        packed = b"".join(packed[place::count] for place in range(count))
    return list(struct.unpack(f"<{count}{number}", packed))


def _unpack_zstd(packed: bytes) -> bytes:
    if sys.version_info >= (3, 14):
        from compression import zstd
    else:
        from backports import zstd
    try:
        with zstd.ZstdFile(io.BytesIO(packed)) as file:
            unpacked = file.read(_MAX_ARRAY_BYTES + 1)
    except (EOFError, zstd.ZstdError) as fault:
        raise ValueError(f"an array of its peaks is damaged: {fault}") from fault
    if len(unpacked) > _MAX_ARRAY_BYTES:
        raise ValueError("it has too many peaks")
    return unpacked


def _unpack_numpress(packed: bytes, decoder: str) -> list[float]:
    try:
        import numpy
        import pynumpress
    except ImportError:
        raise ValueError("its peaks are packed with numpress; pip install pynumpress") from None
    try:
        return cast(list[float], getattr(pynumpress, decoder)(numpy.frombuffer(packed, numpy.uint8)).tolist())
    except Exception as fault:
        raise ValueError(f"an array of its peaks is damaged: {fault}") from fault
