"""The score of docs/reference/api.md, and a search that scores every candidate."""

import math
import struct
from bisect import bisect_left, bisect_right
from collections import namedtuple

from . import spectra

Prepared = namedtuple("Prepared", "positions weights norm")
Held = namedtuple("Held", "key lab deposit index peptide charge prepared")


def rounded(x):
    return math.floor(x + 0.5)


def prepare(precursor_mz, peaks):
    narrowed = [(mz, struct.unpack("f", struct.pack("f", height))[0]) for mz, height in peaks]
    kept = [(mz, height) for mz, height in narrowed
            if height > 0 and 150 <= mz <= 4000 and abs(mz - precursor_mz) > 1.5]
    kept = sorted(kept, key=lambda peak: (-peak[1], peak[0]))[:50]
    base = kept[0][1] if kept else 0
    ready = sorted((rounded(mz * 1000), rounded(255 * math.sqrt(height / base)))
                   for mz, height in kept if height * 100 >= base)
    return Prepared([p for p, _ in ready], [w for _, w in ready], sum(w * w for _, w in ready))


def reaches(query, request):
    """For each query peak, the lowest and highest position that it may pair with."""
    ppm, da = request.get("fragment_ppm"), request.get("fragment_da", 0.02)
    widths = [rounded(da * 1000) if ppm is None else rounded(p * ppm / 1e6) for p in query.positions]
    return [(p - width, p + width) for p, width in zip(query.positions, widths)]


def score(query, reach, library):
    """(millionths, matched peaks)"""
    pairs, positions = [], library.positions
    for i, (low, high) in enumerate(reach):
        j = bisect_left(positions, low)
        while j < len(positions) and positions[j] <= high:
            pairs.append((-query.weights[i] * library.weights[j], i, j))
            j += 1
    dot, ours, theirs = 0, set(), set()
    for product, i, j in sorted(pairs):
        if i not in ours and j not in theirs:
            ours.add(i)
            theirs.add(j)
            dot -= product
    return (rounded(dot / math.sqrt(query.norm * library.norm) * 1e6), len(ours)) if dot else (0, 0)


class Oracle:
    def __init__(self, names):
        """`names` maps (lab, deposit number) to the deposit's name."""
        self.held = sorted(
            Held(rounded(entry.spectrum.precursor_mz * 100000), lab, number, index, entry.peptide,
                 entry.spectrum.charge, prepare(entry.spectrum.precursor_mz, entry.spectrum.peaks))
            for (lab, number), name in names.items()
            for index, entry in enumerate(spectra.entries(name)) if entry)
        self.keys = [held.key for held in self.held]

    def candidates(self, query, request):
        key = rounded(query["precursor_mz"] * 100000)
        if "precursor_da" in request:
            width = rounded(request["precursor_da"] * 100000)
        else:
            width = rounded(key * request.get("precursor_ppm", 20) / 1e6)
        steps = request.get("isotope_errors", [0])
        span = width + 100335 * max(map(abs, steps))
        for held in self.held[bisect_left(self.keys, key - span):bisect_right(self.keys, key + span)]:
            if query["charge"] in (None, held.charge) and any(
                    abs(key - rounded(n * 100335 / held.charge) - held.key) <= width for n in steps):
                yield held

    def top(self, query, request, covered, retired):
        """The hits as (millionths, lab, deposit, index, peptide, charge, matched peaks, key)."""
        prepared = prepare(query["precursor_mz"], zip(query["mz"], query["intensity"]))
        reach = reaches(prepared, request)
        floor = max(1, rounded(request.get("min_score", 0) * 1e6))
        hits, after = [], request.get("after", {})
        for held in self.candidates(query, request):
            if after.get(held.lab, 0) < held.deposit <= covered.get(held.lab, 0) \
                    and held.deposit not in retired.get(held.lab, ()):
                millionths, matched = score(prepared, reach, held.prepared)
                if millionths >= floor:
                    hits.append((millionths, held.lab, held.deposit, held.index, held.peptide,
                                 held.charge, matched, held.key))
        hits.sort(key=lambda hit: (-hit[0], hit[1:4]))
        if request.get("distinct", "peptide") == "peptide":
            first = {}
            for hit in hits:
                first.setdefault(hit[4], hit)
            hits = list(first.values())
        return hits[:request.get("k", 10)]
