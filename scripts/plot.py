#!/usr/bin/env python3
"""Draws the plots of journal/performance-0.1.md from journal/measurements.csv, and prints its capacity model.

    python3 -m venv /tmp/plot && /tmp/plot/bin/pip install matplotlib && /tmp/plot/bin/python scripts/plot.py
"""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

JOURNAL = Path(__file__).parents[1] / "journal"
ROLES = ("lab", "leaf", "regional", "gateway")
TARGET_LABS, TARGET_SPECTRA_PER_S = 2000, 400 * 200
# The target's labs, of 5 to 50 million spectra, evenly spread on a log scale: 40 billion in all.
TARGET_SIZES = np.geomspace(5e6, 50e6, TARGET_LABS)
TARGET_SIZES *= 40e9 / TARGET_SIZES.sum()


class Runs:
    """The runs of some experiments, as a column of numbers for each figure."""

    def __init__(self, *experiments, by):
        with open(JOURNAL / "measurements.csv") as table:
            rows = [row for row in csv.DictReader(table) if row["experiment"] in experiments]
        self.rows = sorted(rows, key=lambda row: float(row[by]))

    def __getitem__(self, figure):
        return np.array([float(row[figure] or "nan") for row in self.rows])

    def spectra_per_s(self):
        return self["batches_per_s"] * self["mean_batch"]

    def pairs_per_s(self):
        """Only the runs of `machines` had stalls, and a stalled lab searches nothing."""
        has_stalls = np.array([row["experiment"] == "machines" for row in self.rows])
        return self.spectra_per_s() * (self["labs"] - has_stalls * np.ceil(self["labs"] / 100))

    def us_per_pair(self, role):
        return 1e6 * self[f"{role}_cores"] / self.pairs_per_s()


def save(figure, name):
    for axes in figure.axes:
        axes.grid(alpha=0.3)
        axes.legend()
    figure.tight_layout()
    figure.savefig(JOURNAL / "images" / f"{name}.png", dpi=90)


def wait_against_load():
    runs = Runs("load", by="batches_per_s")
    offered, label = runs["batches_per_s"], "Batches offered a second"
    figure, (waits, goodput) = plt.subplots(1, 2, figsize=(10, 3.8))
    figure.suptitle("200 labs of 100,000 spectra, batches of 100 on average, 8 cores")
    waits.plot(offered, runs["p99_ms"], "o-", label="99th percentile")
    waits.plot(offered, runs["p50_ms"], "o-", label="median")
    waits.axhline(1000, color="grey", linestyle="--", label="deadline")
    waits.set(xlabel=label, ylabel="Wait for an answer, ms", xlim=0, ylim=0)
    goodput.plot(offered, offered * runs["good_share"], "o-", label="good")
    goodput.plot([0, offered[-1]], [0, offered[-1]], "--", color="grey", label="offered")
    goodput.set(xlabel=label, ylabel="Batches a second", xlim=0, ylim=0)
    save(figure, "wait-against-load")


def cost_against_labs():
    runs = Runs("labs", by="labs")
    figure, axes = plt.subplots(figsize=(6.4, 3.8))
    for role in ROLES:
        axes.loglog(runs["labs"], 1e6 * runs[f"{role}_cores"] / runs.spectra_per_s(), "o-", label=role)
    axes.set(xlabel="Labs", ylabel="CPU for a query spectrum, µs")
    axes.set_xticks(runs["labs"], runs["labs"].astype(int))
    axes.set_xticks([], minor=True)
    axes.set_title("Labs of 20,000 spectra, 4,000 query spectra a second")
    save(figure, "cost-against-labs")


def fit_lab_cost(runs):
    """The (a, b, p) for which a + b * millions ** p is closest to a lab's cost, in relative terms."""
    millions, cost = runs["spectra_per_lab"] / 1e6, runs.us_per_pair("lab")
    fits = []
    for power in np.arange(0.3, 1.01, 0.01):
        terms = np.column_stack([np.ones_like(millions), millions**power]) / cost[:, None]
        (fixed, factor), misfit, *_ = np.linalg.lstsq(terms, np.ones_like(cost), rcond=None)
        fits.append((misfit[0], fixed, factor, power))
    return min(fits)[1:]


def cost_against_lab_size():
    runs = Runs("size", "machines", by="spectra_per_lab")
    fixed, factor, power = fit_lab_cost(runs)

    def lab_cost(spectra):
        return fixed + factor * (spectra / 1e6) ** power

    figure, axes = plt.subplots(figsize=(6.4, 3.8))
    for experiment, label in (("size", "8 or 16 labs on one machine"), ("machines", "many machines")):
        points = Runs(experiment, by="spectra_per_lab")
        axes.loglog(points["spectra_per_lab"], points.us_per_pair("lab"), "o", label=label)
    sizes = np.geomspace(2e4, 5e7)
    axes.loglog(sizes, lab_cost(sizes), color="grey", label="the model")
    axes.set(xlabel="Spectra in a lab", ylabel="A lab's CPU for a query spectrum, µs")
    save(figure, "cost-against-lab-size")

    misfit = lab_cost(runs["spectra_per_lab"]) / runs.us_per_pair("lab")
    print(f"lab: {fixed:.2f} + {factor:.2f} x millions^{power:.2f} us a pair,", end=" ")
    print(f"which is {misfit.min():.2f} to {misfit.max():.2f} times what was measured")
    cores = lab_cost(TARGET_SIZES) * TARGET_SPECTRA_PER_S / 1e6
    print(f"labs at the target: {cores.sum():.0f} cores, from {cores[0]:.1f} to {cores[-1]:.1f} each")


if __name__ == "__main__":
    wait_against_load()
    cost_against_labs()
    cost_against_lab_size()
