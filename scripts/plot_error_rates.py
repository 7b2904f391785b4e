#!/usr/bin/env python3
"""Draws the plot of docs/evaluation/error-rates.md from error-rates.csv beside it. It needs matplotlib and pandas."""

from pathlib import Path

import matplotlib.pyplot as plt
import pandas

DOCS = Path(__file__).parents[1] / "docs"
LIBRARIES = {
    "plain": ("2 million spectra", "#0f766e"),
    "mislabelled": ("2 million, 1% mislabelled", "#c2410c"),
    "modelled": ("40 billion, modelled", "#2563eb"),
}


def draw(axes, rows, wrong, label, colour):
    """The line is all seeds together, and the band runs from the best seed to the worst."""
    by_rate = rows.assign(wrong=wrong, percent=100 * wrong / rows.accepted).groupby(100 * rows.nominal)
    pooled = 100 * by_rate.wrong.sum() / by_rate.accepted.sum()
    axes.plot(pooled, "o-", color=colour, markersize=3, label=label)
    axes.fill_between(pooled.index, by_rate.percent.min(), by_rate.percent.max(), color=colour, alpha=0.15, linewidth=0)


runs = pandas.read_csv(DOCS / "evaluation" / "error-rates.csv")
figure, (identified, q_value, entrapment) = plt.subplots(1, 3, figsize=(12, 4), layout="constrained")
for library, style in LIBRARIES.items():
    for axes, rule in [(identified, "identified"), (q_value, "q_value")]:
        rows = runs[(runs.library == library) & (runs.rule == rule)]
        draw(axes, rows, rows["false"], *style)
rows = runs[(runs.library == "entrapment") & (runs.rule == "q_value")]
draw(entrapment, rows, rows["false"], "True", "#0f766e")
# Half of the library is foreign, so each foreign match stands for one more among the rest.
draw(entrapment, rows, 2 * rows.entrapped, "Twice the foreign matches", "#7c3aed")

for axes, title, most in [
    (identified, "Identified: confident, and within the q-value", 2),
    (q_value, "By q-value alone", 10),
    (entrapment, "Entrapment, by q-value alone", 10),
]:
    axes.plot([0, 10], [0, 10], "--", color="grey", linewidth=1)
    axes.set(title=title, xlabel="Estimated error, %", ylabel="True error, %", xlim=(0, 10), ylim=(0, most))
    axes.legend(frameon=False)
    axes.spines[["top", "right"]].set_visible(False)
figure.savefig(DOCS / "images" / "error-rates.png", dpi=100)
