"""Large files of random peptides, made quickly. Needs numpy."""

import random
from pathlib import Path

import numpy as np

from .spectra import Spectrum, noise

LETTERS = "ADEFGHLNPQSTVWY"
MASSES = np.array([71.03711, 115.02694, 129.04259, 147.06841, 57.02146, 137.05891, 113.08406, 114.04293, 97.05276, 128.05858, 87.03203,
                   101.04768, 99.06841, 186.07931, 163.06333])


def peak_lists(rng: np.random.Generator, count: int, peaks: int) -> list[str]:
    return [
        "".join(f"{mz:.3f} {height}\n" for mz, height in zip(np.sort(rng.uniform(150, 1400, peaks)).tolist(), rng.integers(5, 99, peaks).tolist()))
        for _ in range(count)
    ]


def write_mgf(path: Path, count: int, seed: int = 0, peaks: int = 20, annotated: bool = True) -> Path:
    """Doubly charged random peptides of 8 to 19 residues, with random peaks. Without `annotated` it is a run."""
    rng = np.random.default_rng(seed)
    pool = peak_lists(rng, min(count, 5000), peaks)
    with open(path, "w") as file:
        for first in range(0, count, 500):
            size, length = min(500, count - first), int(rng.integers(7, 19))
            residues = rng.integers(0, len(LETTERS), (size, length))
            precursors = ((MASSES[residues].sum(axis=1) + 128.09496 + 18.01056) / 2 + 1.00728).tolist()
            text = np.frombuffer(LETTERS.encode(), np.uint8)[residues].tobytes().decode()
            heads = [f"SEQ={text[n * length : (n + 1) * length]}K" if annotated else f"TITLE=scan={first + n}" for n in range(size)]
            file.write(
                "".join(
                    f"BEGIN IONS\nPEPMASS={mz:.4f}\nCHARGE=2+\n{head}\n{pool[pick]}END IONS\n"
                    for mz, head, pick in zip(precursors, heads, rng.integers(0, len(pool), size).tolist())
                )
            )
    return path


def common_queries(count: int) -> list[Spectrum]:
    """Random peaks, at masses that most labs hold."""
    return [{**one, "precursor_mz": round((sum(random.choices(MASSES.tolist(), k=random.randint(8, 12))) + 146.10552) / 2 + 1.00728, 4),
             "mz": [round(mz, 3) for mz in one["mz"]], "intensity": [round(height) for height in one["intensity"]]} for one in noise(count)]
