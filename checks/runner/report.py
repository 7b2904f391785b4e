"""Runs jobs and reports on them. Failures come last, with what they printed, since a CI service may keep no files."""

import os
import re
import signal
import time
from collections import Counter

from .catalogue import LOGS
from .job import LACKS_DATA, NOT_RUN, Job, Kind, Launcher, Outcome
from .schedule import Cores, run_all

LINES_OF_A_PROBE, LINES_OF_OTHER_JOBS = 25, 100


def run(jobs: list[Job]) -> list[Outcome]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    outcomes, began, launcher = [], time.monotonic(), Launcher(LOGS)
    for outcome in run_all(jobs, Cores(sorted(os.sched_getaffinity(0))), launcher):
        minutes, seconds = divmod(round(time.monotonic() - began), 60)
        print(f"{minutes:2}:{seconds:02} {outcome}", flush=True)
        outcomes.append(outcome)

    failures_last = sorted((each for each in outcomes if each.verdict != NOT_RUN), key=lambda each: not each.is_acceptable)
    for each in (each for each in failures_last if not each.is_acceptable or each.job.label == "check"):
        print(f"\n{each}, in {each.log}:")
        print(*(f"    {line[:1000]}" for line in excerpt(each)), sep="\n")
    print("", *(each for each in failures_last if each.verdict.isupper()), sep="\n")
    if launcher.failures.exists():
        print(f"What the failed jobs printed is kept in {launcher.failures}.")
    if lacking := sum(each.verdict == LACKS_DATA for each in outcomes):
        print(f"*** {lacking} PROBES DID NOT RUN: set SPECTRAMESH_DATA to the folder of real spectra. ***")
    counts = "; ".join(f"{verdict}: {count}" for verdict, count in Counter(each.verdict for each in outcomes).most_common())
    print(f"{counts} in {time.monotonic() - began:.0f} s, with {sum(each.cpu_seconds for each in outcomes):.0f} s of CPU")
    return outcomes


def excerpt(outcome: Outcome) -> list[str]:
    """The end of what it printed. Cargo goes on after a failure, so there it is what Cargo says about each failed test."""
    failures = re.findall(r"(?ms)^---- .*?(?=^---- |^failures:$)", outcome.printed)
    limit = LINES_OF_A_PROBE if outcome.job.kind is Kind.PROBE else LINES_OF_OTHER_JOBS
    return [line for text in failures or [outcome.printed] for line in text.splitlines()[-limit:]]
