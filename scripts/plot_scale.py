#!/usr/bin/env python3
"""Draws wait and coverage against load, from the output of `spectramesh bench report --json`.

    python3 -m venv /tmp/plot && /tmp/plot/bin/pip install matplotlib
    /tmp/plot/bin/python scripts/plot_scale.py report.json plot.png
"""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt

WAITS = {"p50_ms": "median", "p99_ms": "99th percentile"}
SHARES = {"coverage": "labs covered", "good": "good batches", "refused": "refused batches"}


def load(step):
    """In thousands of query spectra a second."""
    return step["batches_per_s"] * step["workload"]["mean_batch"] / 1000


def against_load(axes, steps, figures, scale):
    """A line through the steps without a kill, and a cross for each step with one."""
    calm = sorted((step for step in steps if not step.get("killed")), key=load)
    struck = [step for step in steps if step.get("killed")]
    for figure, label in figures.items():
        (line,) = axes.plot(list(map(load, calm)), [scale * step[figure] for step in calm], "o-", label=label)
        values = [scale * step[figure] for step in struck]
        axes.plot(list(map(load, struck)), values, "x", markersize=11, color=line.get_color())
    if struck:
        axes.plot([], [], "kx", label="with nodes killed")
    axes.set(xlabel="Thousands of query spectra offered a second", xlim=(0, None))


def by_second(axes, step):
    for share, label in SHARES.items():
        values = [100 * value for value in step[f"{share}_share_by_second"]]
        axes.plot(values, label=label, linestyle="--" if share == "good" else "-")
    if step.get("killed"):
        axes.axvline(step["workload"]["kill_at"], color="black", linestyle=":", label="nodes killed")
    axes.set(xlabel=f"Second of the step at {load(step):g} thousand a second", ylabel="%", ylim=(-2, 102))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("report", type=Path, help="a file whose last line is the report as JSON")
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    steps = json.loads(arguments.report.read_text().splitlines()[-1])["steps"]

    figure, (waits, shares, longest) = plt.subplots(1, 3, figsize=(14, 4.2))
    against_load(waits, steps, WAITS, 1)
    waits.axhline(1000, color="black", linestyle=":", label="deadline")
    waits.set(ylabel="Wait for an answer, ms", ylim=(0, None))
    against_load(shares, steps, {f"{share}_share": label for share, label in SHARES.items()}, 100)
    shares.set(ylabel="%", ylim=(-2, 102))
    by_second(longest, max(reversed(steps), key=lambda step: step["workload"]["seconds"]))
    last = steps[-1]
    figure.suptitle(f"{last['labs']:,} labs, {last['spectra'] / 1e9:.3g} billion spectra, {last['cores']:,} cores")
    for axes in figure.axes:
        axes.grid(alpha=0.3)
        axes.legend(loc="lower left" if axes is waits else "best")
    figure.tight_layout()
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
