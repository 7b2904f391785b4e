"""Made-up spectra, as queries and as MGF files. Each family is some probe's workload, so its numbers and seeds are fixed."""

import random
from collections.abc import Iterable
from typing import Any

Spectrum = dict[str, Any]

PEAKS: Spectrum = {"mz": [200.1, 300.2, 400.3, 520.4], "intensity": [10, 20, 30, 40]}
PRECURSORS = {"PEPTIDEWWK": 650.8141, "LVNELTEFAK": 582.3190, "AEFVEVTK": 461.7477}  # at charge 2
RESIDUES = dict(zip("GASPVTLNDQKEMHFRYW", [57.021464, 71.037114, 87.032028, 97.052764, 99.068414, 101.047679, 113.084064, 114.042927,
                                           115.026943, 128.058578, 128.094963, 129.042593, 131.040485, 137.058912, 147.068414,
                                           156.101111, 163.063329, 186.079313]))
WATER, PROTON = 18.010565, 1.007276
PRECURSOR = PRECURSORS["LVNELTEFAK"]
"""That of all `queries`. Every order of these residues has it."""


def peak_lines(spectrum: Spectrum) -> str:
    return "".join(f"{mz} {height}\n" for mz, height in zip(spectrum["mz"], spectrum["intensity"]))


def entry(peptide: str, precursor: float | None = None, peaks: Spectrum = PEAKS) -> bytes:
    return f"BEGIN IONS\nPEPMASS={precursor or PRECURSORS[peptide]}\nCHARGE=2+\nSEQ={peptide}\n{peak_lines(peaks)}END IONS\n".encode()


def query_of(peptide: str) -> Spectrum:
    """It finds `entry(peptide)`."""
    return {"precursor_mz": PRECURSORS[peptide], "charge": 2, **PEAKS}


def peptide_entry(nth: int) -> tuple[str, float, bytes]:
    """The peptide, precursor and MGF of a deposit of one spectrum, with a peptide of its own."""
    masses = dict(zip("AVDEFYWHTN", [71.03711, 99.06841, 115.02694, 129.04259, 147.06841, 163.06333, 186.07931, 137.05891, 101.04768, 114.04293]))
    peptide = "".join("AVDEFYWHTN"[int(digit)] for digit in f"{nth:06}")
    precursor = round((sum(masses[residue] for residue in peptide) + 2 * 113.08406 + 128.09496 + 18.01056) / 2 + 1.00728 + (nth * 0.037) % 1.5, 4)
    # The unknown modification hides its mass, so a lab keeps the precursor that sets it apart from its isomers.
    return (name := f"LL{peptide}K[Unweighed]"), precursor, entry(name, precursor)


def noise(count: int) -> list[Spectrum]:
    return [{"precursor_mz": random.uniform(450, 800), "charge": 2, "mz": [random.uniform(150, 1200) for _ in range(50)],
             "intensity": [random.uniform(5, 100) for _ in range(50)]} for _ in range(count)]


def peptide_number(number: int) -> str:
    """A tryptic peptide of 11 residues, always the same for one number."""
    return "".join(random.Random(number).choices("GASPVTLNDQEMHFYW", k=10)) + "K"


def spectrum_of(peptide: str) -> Spectrum:
    """Its singly charged b and y ions, at charge 2."""
    masses, heights = [RESIDUES[residue] for residue in peptide], random.Random(peptide)
    mz = sorted([sum(masses[:cut]) + PROTON for cut in range(1, len(masses))] + [sum(masses[cut:]) + WATER + PROTON for cut in range(1, len(masses))])
    return {"precursor_mz": round((sum(masses) + WATER) / 2 + PROTON, 5), "charge": 2, "mz": [round(each, 4) for each in mz],
            "intensity": [heights.randint(40, 100) for _ in mz]}


def mgf(peptide: str, **fields: object) -> str:
    """An entry with the ions of `peptide`. Give SEQ= for a library, or TITLE= for a query."""
    spectrum = spectrum_of(peptide)
    head = "".join(f"{name}={value}\n" for name, value in {"PEPMASS": spectrum["precursor_mz"], "CHARGE": "2+", **fields}.items() if value is not None)
    return f"BEGIN IONS\n{head}{peak_lines(spectrum)}END IONS\n"


def library(numbers: Iterable[int]) -> str:
    return "".join(mgf(peptide_number(number), SEQ=peptide_number(number)) for number in numbers)


def random_peaks(rng: random.Random, count: int = 50) -> Spectrum:
    return {"mz": [round(rng.uniform(150, 1200), 3) for _ in range(count)], "intensity": [rng.randint(5, 100) for _ in range(count)]}


def queries(count: int, seed: int = 0, peak_count: int = 50) -> list[Spectrum]:
    rng = random.Random(seed)
    return [{"precursor_mz": PRECURSOR, "charge": 2, **random_peaks(rng, peak_count)} for _ in range(count)]


def candidates(count: int, seed: int = 0) -> bytes:
    """An MGF file whose entries are all candidates of `queries`."""
    rng = random.Random(f"library {seed}")
    return b"".join(entry(peaks=random_peaks(rng), peptide="".join(rng.sample("LVNELTEFAK", 10)), precursor=PRECURSOR) for _ in range(count))


def bulky_library(spectra: int, peaks: int = 200, seed: int = 1) -> bytes:
    """An MGF file whose copy in `log/` takes about 7 bytes a peak."""
    rng = random.Random(seed)
    lists = ["".join(f"{rng.uniform(150, 1800):.5f} {rng.uniform(1, 1e6):.2f}\n" for _ in range(peaks)) for _ in range(64)]
    one = "BEGIN IONS\nPEPMASS={:.4f}\nCHARGE=2+\nSEQ=SAMPLERK\n{}END IONS\n"
    return "".join(one.format(466.25 + rng.uniform(-1, 1), lists[nth % 64]) for nth in range(spectra)).encode()
