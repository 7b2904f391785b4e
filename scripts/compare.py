#!/usr/bin/env python3
"""Times matchms and Flash entropy search beside SpectraMesh, on one library and one core.

    python3 -m venv /tmp/compare && /tmp/compare/bin/pip install matchms==1.0.0 ms_entropy==1.5.3
    cargo build --release && /tmp/compare/bin/python scripts/compare.py

Every tool gets the same prepared peaks and the same search: the top 10 distinct peptides of the
query's charge within 20 ppm, with fragments within 0.02 Da. See journal/comparison.md.
"""

import argparse
import gc
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import namedtuple
from importlib.metadata import version
from pathlib import Path

for pool in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"):
    os.environ[pool] = "1"

import matchms
import numpy as np
from matchms.similarity import Cosine, CosineGreedy
from ms_entropy import FlashEntropySearch

K, PPM, FRAGMENT_DA, ROUNDS = 10, 20, 0.02, 3
# SpectraMesh pairs peaks exactly 0.020 apart. Without the margin, floats would miss half of those.
TOLERANCE = FRAGMENT_DA + 0.0005
# Both tools drop every peak above the precursor by default, which is wrong for peptides.
MATCHMS = dict(tolerance=TOLERANCE, intensity_power=0.5, remove_precursor=False, noise_cutoff=0.0)

Spectrum = namedtuple("Spectrum", "charge precursor_mz peptide peaks")


def read_mgf(path):
    fields, peaks = {}, []
    with open(path) as lines:
        for line in lines:
            if line[0].isdigit():
                peaks.append(line)
            elif "=" in line:
                name, value = line.strip().split("=", 1)
                fields[name] = value
            elif line.startswith("END IONS"):
                charge, mz = int(fields["CHARGE"].rstrip("+")), float(fields["PEPMASS"])
                table = np.array("".join(peaks).split(), dtype=float).reshape(-1, 2)
                yield Spectrum(charge, mz, fields.get("SEQ"), table)
                fields, peaks = {}, []


class Library:
    """Spectra by charge and precursor. Neither tool filters by charge, so windows are found here."""

    def __init__(self, spectra):
        self.spectra = sorted(spectra, key=lambda spectrum: spectrum[:2])
        self.keys = np.array([self.key(spectrum) for spectrum in self.spectra])

    @staticmethod
    def key(spectrum):
        return spectrum.charge << 32 | int(spectrum.precursor_mz * 1e5 + 0.5)

    def window(self, query):
        key = self.key(query)
        width = int(key % 2**32 * PPM / 1e6 + 0.5)
        return self.keys.searchsorted([key - width, key + width + 1]).tolist()

    def top(self, first, scores):
        best = {}
        for place in np.argsort(-scores, kind="stable").tolist():
            if scores[place] <= 0 or len(best) == K:
                break
            best.setdefault(self.spectra[first + place].peptide, float(scores[place]))
        return list(best.items())


def matchms_spectrum(spectrum):
    mz, intensities = spectrum.peaks.T.copy()
    metadata = {"precursor_mz": spectrum.precursor_mz}
    return matchms.Spectrum(mz, intensities, metadata, metadata_harmonization=False)


class MatchmsPairs:
    name = f"matchms {version('matchms')}, CosineGreedy on each candidate"

    def __init__(self, spectra):
        self.cosine = CosineGreedy(**MATCHMS)
        self.spectra = [matchms_spectrum(spectrum) for spectrum in spectra]

    prepare = staticmethod(matchms_spectrum)

    def scores(self, query, first, end):
        return np.array([self.cosine.pair(query, one)["score"] for one in self.spectra[first:end]])


class InParts:
    """An index scores all its spectra, so many small ones are far quicker than one large one."""

    def __init__(self, spectra):
        starts = range(0, len(spectra), self.part_size)
        self.parts = [self.build(spectra[start : start + self.part_size]) for start in starts]

    def scores(self, query, first, end):
        pieces = []
        for start in range(first - first % self.part_size, end, self.part_size):
            rows = max(first - start, 0), min(end - start, self.part_size)
            pieces.append(self.search(self.parts[start // self.part_size], query, *rows))
        return np.concatenate(pieces)


class MatchmsIndex(InParts):
    name = f"matchms {version('matchms')}, indexed Cosine"
    part_size = 1024
    cosine = Cosine(**MATCHMS)

    def build(self, spectra):
        return self.cosine.build_index([matchms_spectrum(spectrum) for spectrum in spectra])

    def prepare(self, query):
        return self.cosine.prepare_queries([matchms_spectrum(query)])

    def search(self, part, query, first, end):
        scores = self.cosine.search_prepared(query, part, score_fields=["score"])
        return scores.to_array()[0, first:end]


class FlashEntropy(InParts):
    name = f"ms_entropy {version('ms_entropy')}, Flash entropy search"
    part_size = 4096

    def build(self, spectra):
        part = FlashEntropySearch(mz_index_step=0.01)
        # It sorts by precursor. Giving it each spectrum's place instead keeps the order by charge.
        entries = [{"precursor_mz": n, "peaks": self.prepare(s)} for n, s in enumerate(spectra)]
        kept = part.build_index(entries, max_indexed_mz=2000.005, clean_spectra=False)
        assert len(kept) == len(spectra), "a spectrum without peaks would shift the others"
        return part

    def prepare(self, spectrum, clean=FlashEntropySearch().clean_spectrum_for_search):
        return clean(spectrum.precursor_mz, spectrum.peaks, precursor_ions_removal_da=None)

    def search(self, part, query, first, end):
        middle, radius = (first + end - 1) / 2, (end - first) / 2
        return part.identity_search(middle, query, radius, TOLERANCE)[first:end]


def measure(tool_class, library, queries):
    """The seconds to build, the microseconds per query of each round, and the answers."""
    print(f"{tool_class.name}...", file=sys.stderr)
    started = time.perf_counter()
    tool = tool_class(library.spectra)
    build_s = time.perf_counter() - started

    def answer(query, prepared):
        first, end = library.window(query)
        return library.top(first, tool.scores(prepared, first, end)) if first < end else []

    jobs = [(query, tool.prepare(query)) for query in queries]
    # Untimed: compiling, and whatever an index sets up when it is first used.
    answers = [answer(*job) for job in jobs]
    gc.disable()
    rounds = []
    for share in (jobs[start::ROUNDS] for start in range(ROUNDS)):
        started = time.perf_counter()
        for job in share:
            answer(*job)
        rounds.append((time.perf_counter() - started) / len(share) * 1e6)
    gc.enable()
    return build_s, rounds, answers


def agreement(ours, theirs):
    """How often the best peptide is the same, overall and when it is convincing, and the scores."""
    both = [(a, b) for a, b in zip(ours, theirs) if a and b]
    same = [a[0][0] == b[0][0] for a, b in both]
    convincing = [is_same for is_same, (a, _) in zip(same, both) if a[0][1] >= 0.5]
    gaps = [abs(dict(b)[peptide] - score) for a, b in both for peptide, score in a if peptide in dict(b)]
    equal = statistics.mean(gap <= 1e-6 for gap in gaps)
    shares = (f"{share:.1%}" for share in (statistics.mean(same), statistics.mean(convincing), equal))
    return *shares, f"{max(gaps):.3f}"


def row(name, build_s, rounds, *agreements):
    cost = f"{statistics.median(rounds):,.1f} ({min(rounds):,.1f} to {max(rounds):,.1f})"
    return "| " + " | ".join([name, f"{build_s:.0f}" if build_s else "", cost, *agreements]) + " |"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--spectra", type=int, default=1_000_000)
    parser.add_argument("--binary", default=Path(__file__).parents[1] / "target/release/spectramesh")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        command = [arguments.binary, "bench", "lab", "--spectra", str(arguments.spectra)]
        command += ["--first-wave", "0", "--export", folder, "--json"]
        report = json.loads(subprocess.check_output(command).splitlines()[-1])
        library = Library(read_mgf(Path(folder, "library.mgf")))
        queries = list(read_mgf(Path(folder, "queries.mgf")))
        ours = json.loads(Path(folder, "answers.json").read_text())

    table = [
        "| Tool | Build, s | us per query | Same best peptide | ... at 0.5 or more | Equal scores | Largest gap |",
        "|---|---|---|---|---|---|---|",
        row("SpectraMesh", None, report["rounds_us"], *[""] * 4),
        row("SpectraMesh, plain scan", None, [report["scan_us_per_query"]], *[""] * 4),
    ]
    for tool in (MatchmsPairs, MatchmsIndex, FlashEntropy):
        build_s, rounds, answers = measure(tool, library, queries)
        table.append(row(tool.name, build_s, rounds, *agreement(ours, answers)))
    print(f"{arguments.spectra:,} spectra, {report['candidates_per_query']:.0f} candidates per query\n")
    print("\n".join(table))


if __name__ == "__main__":
    main()
