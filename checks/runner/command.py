"""The command line: chooses the jobs, and reports on them."""

import argparse
import os
import random
import shutil
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from . import costs, earlier, known_issues
from .catalogue import PROBES, ROOT, Catalogue, Probe
from .imports import broken_imports
from .job import Job, Launcher, Outcome, can_run_apart
from .schedule import PLACES_PER_SET, Cores, run_all

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
LOGS = Path(os.environ.get("PROBE_LOGS", TARGET / "probes")).resolve()
LAST_RELEASE = "bdb559a3"
PROBE_LIMIT_S, CHECK_LIMIT_S = 400, 900
CHECK_PARTS = {1: [], 2: ["--replicas", "5"], 3: ["--tls"], 4: [], 5: []}
LINES_SHOWN = 25


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checks/run", description="Runs probes, and the promise check beside them. See probes/README.md.")
    parser.add_argument("words", nargs="*", metavar="PART_OR_ID_OR_NAME")
    which = parser.add_mutually_exclusive_group()
    which.add_argument("--ci", action="store_true", help="only the probes that are not slow, and rest neither on timing nor on an earlier binary")
    which.add_argument("--rest", action="store_true", help="only the probes that --ci leaves out")
    parser.add_argument("--open", action="store_true", help="only the probes of open bugs")
    parser.add_argument("--controls", action="store_true", help="run the controls too, which must pass; --ci and --rest leave none out")
    parser.add_argument("--promises", choices=["short", "whole"], help="run the promise check too; the whole one takes new seeds")
    parser.add_argument("--alone", action="store_true", help="give every probe four cores of its own, as those that rest on timing always get")
    parser.add_argument("--note-costs", action="store_true", help="write what each probe took to costs.toml")
    parser.add_argument("--check", action="store_true", help="only compare bugs.toml with the files, the known issues and the journal, and follow all imports")
    return parser.parse_args()


def choose(probes: list[Probe], options: argparse.Namespace) -> list[Probe]:
    words = set(options.words)
    if unknown := words.difference(*(probe.goes_by() for probe in probes)):
        sys.exit(f"No probe goes by {', '.join(sorted(unknown))}.")
    return [probe for probe in probes if (not words or probe.goes_by() & words) and (probe.is_expected_to_fail or not options.open)]


def runs_of(probes: list[Probe], options: argparse.Namespace) -> list[tuple[Probe, bool]]:
    """Each probe that is to run, and whether as its control."""
    staged = [(probe, False) for probe in probes if not (options.rest if probe.is_in_ci else options.ci)]
    return staged + [(probe, True) for probe in probes if options.controls and probe.has_control]


def control_of(job: Job) -> Job:
    """A probe learns that it is the control from its argument, or from its environment."""
    environment = {**job.environment, "CONTROL": "1"}
    return replace(job, name=f"{job.name}+control", command=[*job.command, "control"], is_expected_to_fail=False, environment=environment)


def probe_jobs(chosen: list[tuple[Probe, bool]], is_each_alone: bool) -> Iterator[Job]:
    known = costs.read()
    commits = {commit for probe, _ in chosen for commit in probe.earlier_commits}
    binaries = earlier.binaries(commits and commits | {LAST_RELEASE}, TARGET / "earlier")
    last = {"SPECTRAMESH_LAST": str(binaries.get(LAST_RELEASE, ""))}
    for probe, is_control in chosen:
        cost = known.get(probe.name, costs.Cost())
        places = PLACES_PER_SET if is_each_alone or not probe.shares_cores else cost.places
        runs = {f"{probe.name}@{commit}": {"SPECTRAMESH_OLD": str(binaries.get(commit, "")), **last} for commit in probe.earlier_commits}
        for name, environment in (runs or {probe.name: {}}).items():
            job = Job(name, ",".join(probe.bugs), probe.command, cost.seconds, places, PROBE_LIMIT_S, probe.is_expected_to_fail, environment)
            yield control_of(job) if is_control else job


def check_job(name: str, flags: list[str]) -> Job:
    shutil.rmtree(record := LOGS / name, ignore_errors=True)
    command = [sys.executable, "-B", "-m", "checks.promises", *flags, "--keep-failure-in", str(record)]
    return Job(name, "check", command, usual_seconds=400, places=2 * PLACES_PER_SET, time_limit_s=CHECK_LIMIT_S)


def check_jobs(extent: str | None) -> Iterator[Job]:
    if extent == "short":
        yield check_job("check-short", ["--short"])
    elif extent == "whole":
        for part, flags in CHECK_PARTS.items():
            seed = random.randrange(10_000, 1_000_000)
            yield check_job(f"check-part-{part}-seed-{seed}", ["--part", str(part), "--seed", str(seed), *flags])
        release = str(earlier.binaries({LAST_RELEASE}, TARGET / "earlier").get(LAST_RELEASE, LAST_RELEASE))
        yield check_job("check-upgrade", ["--upgrade-from", release])
        yield check_job("check-upgrade-records", ["--upgrade-from", release, "--records"])
        yield check_job("check-upgrade-mishaps", ["--upgrade-from", release, "--mishaps", "--rate", "30"])


def report(outcomes: list[Outcome], seconds: float) -> None:
    """Failures come last, with the end of what they printed, since CI keeps no files."""
    shown = [each for each in outcomes if not each.is_acceptable or each.job.bugs == "check"]
    for each in sorted(shown, key=lambda each: not each.is_acceptable):
        print(f"\n{each}, in {each.log}:")
        print(*(f"    {line[:1000]}" for line in each.log.read_text(errors="replace").splitlines()[-LINES_SHOWN:]), sep="\n")
    print("", *(each for each in outcomes if each.verdict.isupper()), sep="\n")
    counts = Counter(each.verdict for each in outcomes).most_common()
    print("; ".join(f"{verdict}: {count}" for verdict, count in counts), f"in {seconds:.0f} s")


def main() -> int | str:
    options, catalogue = parse(), Catalogue((PROBES / "bugs.toml").read_text())
    if options.check:
        return "\n".join([*known_issues.disagreements(catalogue.bugs, ROOT), *catalogue.disagreements(), *broken_imports(ROOT / "checks")]) or 0
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    probes = choose(catalogue.probes(), options)
    # Like the tests on real data, these are left out aloud, unless they were asked for by name.
    without_data = [probe for probe in probes if probe.needs_real_data and not options.words and not os.environ.get("SPECTRAMESH_DATA")]
    # Without a network each, probes that share cores could also take each other's ports.
    is_each_alone = options.alone or not can_run_apart()
    jobs = [*check_jobs(options.promises), *probe_jobs(runs_of([probe for probe in probes if probe not in without_data], options), is_each_alone)]

    outcomes, began = [], time.monotonic()
    for outcome in run_all(jobs, Cores(sorted(os.sched_getaffinity(0))), Launcher(LOGS)):
        print(outcome, flush=True)
        outcomes.append(outcome)
    report(outcomes, time.monotonic() - began)
    for probe in without_data:
        print(f"*** {probe.name} DID NOT RUN: set SPECTRAMESH_DATA to the folder of real spectra. ***")
    if options.note_costs:
        costs.note(outcomes)
    return int(not all(each.is_acceptable for each in outcomes))
