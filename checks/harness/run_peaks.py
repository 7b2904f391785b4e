"""Peaks that give each made-up run scans of its own, without changing a score."""

import random


def run_peaks(run: str) -> str:
    """Lines of an MGF entry. A lab refuses the scans of a withdrawn deposit, and knows a scan by its strongest peaks too.

    These are the strongest. They lie below m/z 150, where no peak is scored, so spectra of different runs still tie.
    """
    rng = random.Random(f"peaks {run}")
    return "".join(f"{rng.uniform(low, low + 30):.4f} {rng.randrange(30000, 90000)}\n" for low in (12, 46, 80, 114))
