"""The pool of `--replicates`: a few precursors and peptides have most of the spectra, as in a large lab.

So a lab of tens of thousands is dense enough for a fragment index, and its popular peptides form families. Most queries are unlike
those replicates, since a family's bound that is too low shows only in the weak hits.
"""
import numpy as np

PRECURSORS, PEPTIDES, IONS, PEAKS, NOISE = 24, 200, 64, 50, 8
RESEARCHERS = 4  # A gateway guesses thresholds for each researcher apart, from 2,000 spectra on.
# Replies have a code for the usual modifications, and spell out the others.
FORMS = ["", "M[Oxidation]", "C[Carbamidomethyl]", "S[Phospho]M[Oxidation]", "K[GG]", "ACDEFGHIKLMNPQRSTVWY"]


def skewed(rng: np.random.Generator, choices: int, exponent: float, count: int) -> np.ndarray:
    odds = np.arange(1.0, choices + 1) ** -exponent
    return rng.choice(choices, count, p=odds / odds.sum())


class Replicates:
    """It has the fields and units of `data.Spectra`."""

    def __init__(self, count: int, seed: int, are_queries: bool = False) -> None:
        shape = np.random.default_rng(11)
        centres = shape.integers(400_00000, 1200_00000, PRECURSORS)
        centres[1::6] = centres[::6] + 50168  # An isotope step from a neighbour.
        ions = shape.integers(150_0000, 1500_0000, (PRECURSORS, PEPTIDES, IONS))
        common, of_precursor = shape.integers(150_0000, 400_0000, 30), shape.integers(150_0000, 1500_0000, (PRECURSORS, 60))
        ions[:, :, :8] = common[shape.random((PRECURSORS, PEPTIDES, 30)).argsort(axis=2)[:, :, :8]]
        ions[:, :, 8:20] = np.take_along_axis(of_precursor[:, None], shape.random((PRECURSORS, PEPTIDES, 60)).argsort(axis=2)[:, :, :12], 2)
        ions[:, :, 60:] = ions[:, :, 20:24] + shape.choice([30, 190, 210, 390], (PRECURSORS, PEPTIDES, 4))  # Peaks that contend for one partner.
        heights = shape.lognormal(6.5, 1, (PRECURSORS, PEPTIDES, IONS))

        rng = np.random.default_rng(seed)
        precursor, member = skewed(rng, PRECURSORS, 0.7, count), skewed(rng, PEPTIDES, 1.5, count)
        mz, height = ions[precursor, member], heights[precursor, member]
        if are_queries:  # Each keeps a share of its peptide's ions. The others come from a second peptide, or from none.
            is_own = rng.random((count, IONS)) < rng.choice([1, 1, 0.6, 0.3, 0.1, 0], (count, 1))
            is_chimeric = rng.random((count, 1)) < 0.5
            other = np.where(is_chimeric, ions[precursor, skewed(rng, PEPTIDES, 1, count)], rng.integers(150_0000, 1500_0000, (count, IONS)))
            mz = np.where(is_own, mz, other)
            height = np.where(rng.random((count, 1)) < 0.4, 1e6 * rng.random((count, IONS)) ** 40, height)  # A core's rounding suits these least.
        height = height * rng.lognormal(0, rng.choice([0.1, 0.4, 0.4, 1.2], (count, 1)), (count, IONS))
        strongest = np.argsort(-height, axis=1)[:, :PEAKS]
        mz, height = np.take_along_axis(mz, strongest, 1), np.take_along_axis(height, strongest, 1)
        mz[:, -NOISE:] = rng.integers(150_0000, 1500_0000, (count, NOISE))
        height[:, -1] *= rng.choice([1, 1, 1, 60], count)
        ppm = rng.choice([1, 3, 3, 8, 100], (count, 1), p=[0.3, 0.3, 0.25, 0.1, 0.05])
        self.mz = (mz * (1 + rng.normal(0, ppm, mz.shape) / 1e6)).astype(int)
        # The run's own peaks must stay the strongest.
        self.height = (height / height.max(axis=1, keepdims=True) * 9999 * (np.arange(PEAKS) < rng.choice([PEAKS] * 8 + [25, 6], (count, 1)))).astype(int)
        self.key = (centres[precursor] * (1 + rng.normal(0, rng.choice([0, 2, 12], count, p=[0.5, 0.4, 0.1])) / 1e6)).astype(int)
        self.charge = rng.choice([2, 3], count, p=[0.9, 0.1])
        self.peptide = precursor * PEPTIDES + member
