#!/usr/bin/env python3
"""Runs `spectramesh bench mesh` once, and prints its figures as a row of journal/measurements.csv.

    scripts/measure.py EXPERIMENT VARIANT [FLAG...]

The flags are the benchmark's. Why batches were not good goes to standard error. SPECTRAMESH names
another binary than the release build.
"""

import csv
import json
import os
import subprocess
import sys
from pathlib import Path

RELEASE_BUILD = Path(__file__).parents[1] / "target/release/spectramesh"
ROLES = ("lab", "leaf", "regional", "gateway", "directory", "load")


def figures(report):
    usage = report["usage"]
    return {
        "labs": report["labs"],
        "spectra_per_lab": report["spectra_per_lab"],
        "batches_per_s": report["batches_per_s"],
        "mean_batch": report["workload"]["mean_batch"],
        "seconds": report["workload"]["seconds"],
        "passed": int(report["passed"]),
        "good_share": round(report["good_share"], 4),
        "spectra_per_s": round(report["spectra_per_s"]),
        "p50_ms": report["p50_ms"],
        "p99_ms": report["p99_ms"],
        "refusal_p99_ms": report["refusal_p99_ms"],
        "messages_to_labs_per_s": round(report["messages_to_labs_per_s"]),
        "messages_per_s": round(report["messages_per_s"]),
        "wan_mb_per_s": round(report["wan_bytes_per_s"] / 1e6),
        "bytes_per_query_per_lab": round(report["bytes_per_query_per_lab"]),
        **{f"{role}_cores": round(usage[role]["cores"], 2) for role in ROLES},
        "machine_busy": report["machine_busy"][0],
        "lab_mb": usage["lab"]["resident_bytes"] // usage["lab"]["nodes"] // 10**6,
        "simulator_lateness_p99_ms": report["simulator_lateness_p99_ms"],
        "candidates_per_query": round(report["candidates_per_query"]),
        "checked": report["checked"],
        "wrong": report["wrong"],
    }


def remarks(report):
    by_second = report["good_share_by_second"]
    greedy = report.get("greedy", {})
    return {
        "reasons": dict(sorted(report["reasons"].items(), key=lambda reason: -reason[1])[:4]),
        "bad seconds": [second for second, share in enumerate(by_second) if share < 0.99][:12],
        "busiest": {role: round(report["usage"][role]["busiest_cores"], 2) for role in ROLES[:4]},
        "deposits": f"{report['deposits_acknowledged']}/{report['deposits_due']}",
        "stolen": max(report["machine_stolen"]),
        "steps": report.get("steps"),
        "greedy": {name: greedy[name] for name in ("good_share", "refusal_p99_ms") if greedy},
        "violations": report["violations"][:1],
    }


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    experiment, variant, *flags = sys.argv[1:]
    command = [os.environ.get("SPECTRAMESH", RELEASE_BUILD), "bench", "mesh", "--json", *flags]
    run = subprocess.run(command, capture_output=True, text=True)
    if not run.stdout.endswith("}\n"):
        sys.exit(f"{experiment} {variant} gave no report: {run.stderr[-500:]}")
    report = json.loads(run.stdout.splitlines()[-1])
    if "error" in report:
        sys.exit(f"{experiment} {variant} failed: {report['error']}")
    csv.writer(sys.stdout, lineterminator="\n").writerow([experiment, variant, *figures(report).values()])
    sys.stdout.flush()
    noted = {name: remark for name, remark in remarks(report).items() if remark}
    print("#", json.dumps(noted, separators=(",", ":")), file=sys.stderr)
    sys.exit(run.returncode)


if __name__ == "__main__":
    main()
