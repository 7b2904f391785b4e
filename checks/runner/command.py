"""The command line: chooses the jobs."""

import argparse
import random
import shutil
import sys
from collections.abc import Iterator
from dataclasses import replace

from . import costs, earlier, known_issues, report
from .catalogue import FILES, LOGS, PROBES, ROOT, TARGET, Catalogue, Probe
from .imports import broken_imports
from .job import Job, Kind
from .schedule import PLACES_PER_SET

LAST_RELEASE = "98e6fd32"
# These only end a job that hangs. A build must also suit a machine with two cores.
PROBE_LIMIT_S, CHECK_LIMIT_S, BUILD_LIMIT_S = 400, 1800, 4 * 3600
CHECK_PARTS = {1: [], 2: ["--replicas", "5"], 3: ["--tls"], 4: [], 5: [], 6: []}
MISHAPS = ["--mishaps", "--rate", "30"]
CHECK_SECONDS = {"part-1": 670, "part-2": 760, "part-3": 640, "part-4": 460, "part-5": 290, "part-6": 700, "upgrade": 170}


def share_of(text: str) -> slice:
    number, count = map(int, text.split("/"))
    if not 1 <= number <= count:
        raise ValueError(text)
    return slice(number - 1, None, count)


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
    parser.add_argument("--share", type=share_of, default="1/1", metavar="N/M", help="only the Nth of M shares of all that, for one of M machines")
    parser.add_argument("--note-costs", action="store_true", help="write what each probe took to costs.toml")
    parser.add_argument("--check", action="store_true", help="only compare bugs.toml with the files, the known issues and the journal, and follow all imports")
    parser.add_argument("--write-known-issues", action="store_true", help="only write the known issues, the README's list of them and the journal's index")
    return parser.parse_args()


def choose(probes: list[Probe], options: argparse.Namespace) -> list[Probe]:
    # Several testers may have found one bug, which bugs.toml has under one of their ids.
    entry_of = {alias: page.bug for page in known_issues.pages_in(ROOT) for alias in page.ids}
    named = {bug for probe in probes for bug in probe.bugs}
    words = {word if word in named else entry_of.get(word, word) for word in options.words}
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
    known = costs.read(costs.OF_PROBES)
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


def check_job(name: str, flags: list[str], sets: int = 2) -> Job:
    shutil.rmtree(record := LOGS / name, ignore_errors=True)
    command = [sys.executable, "-B", "-m", "checks.promises", *flags, "--keep-failure-in", str(record)]
    return Job(name, "check", command, usual_seconds=400, places=sets * PLACES_PER_SET, time_limit_s=CHECK_LIMIT_S, kind=Kind.TEST)


def seeded_check_job(name: str, flags: list[str], sets: int = 2) -> Job:
    seed = random.randrange(10_000, 1_000_000)
    job = check_job(f"check-{name}-seed-{seed}", [*flags, "--seed", str(seed)], sets)
    return replace(job, usual_seconds=CHECK_SECONDS.get(name, job.usual_seconds))


def check_jobs(extent: str | None) -> Iterator[Job]:
    if extent == "short":
        yield check_job("check-short", ["--short"])
    elif extent == "whole":
        for part, flags in CHECK_PARTS.items():
            # On four cores, the fixed load of the curators alone fills the mesh.
            yield seeded_check_job(f"part-{part}", ["--part", str(part), "--mesh-cores", "8", *flags], sets=3)
        release = str(earlier.binaries({LAST_RELEASE}, TARGET / "earlier").get(LAST_RELEASE, LAST_RELEASE))
        yield seeded_check_job("replicates", ["--short", "--replicates", "--rate", "60"])
        yield seeded_check_job("upgrade", ["--upgrade-from", release])
        yield seeded_check_job("upgrade-records", ["--upgrade-from", release, "--records"])
        yield seeded_check_job("upgrade-mishaps", ["--upgrade-from", release, *MISHAPS])
        upgrade = seeded_check_job("next-level-mishaps", ["--upgrade", str(TARGET / "release/spectramesh-next"), *MISHAPS])
        command = [sys.executable, "-B", "-m", "checks.next_level"]
        build = Job("next-level", "build", command, 60, 2 * PLACES_PER_SET, BUILD_LIMIT_S, kind=Kind.BACKGROUND, needs_network=True)
        yield replace(build, further_jobs=lambda _: [upgrade])


def main() -> int | str:
    options, catalogue = parse(), Catalogue((PROBES / "bugs.toml").read_text())
    if options.write_known_issues:
        known_issues.write(catalogue.bugs, ROOT)
        return 0
    if options.check:
        return "\n".join([*known_issues.disagreements(catalogue.bugs, ROOT), *catalogue.disagreements(), *broken_imports(ROOT / "checks")]) or 0
    runs = runs_of(choose(catalogue.probes(), options), options)[options.share]
    outcomes = report.run([*list(check_jobs(options.promises))[options.share], *probe_jobs(runs, options.alone)])
    if options.note_costs:
        costs.note(costs.OF_PROBES, outcomes, FILES)
    # A probe that was asked for by name must have its data.
    return int(not all(each.has_run_well if options.words else each.is_acceptable for each in outcomes))
