"""The jobs of `.ci/run`: every build and test, with what each must wait for."""

import argparse
import re
import sys
from collections.abc import Iterator
from dataclasses import replace

from . import costs, report, rust_tests
from .catalogue import FILES, PROBES, ROOT, TARGET, Catalogue
from .command import BUILD_LIMIT_S, check_job, check_jobs, probe_jobs
from .job import Job, Kind, Outcome
from .schedule import CORES_PER_SET, PLACES_PER_SET

PYTHON, RELEASE = str(TARGET / "python/bin/python"), str(TARGET / "release/spectramesh")
# It only ends a test that hangs, and suits a machine with two cores.
TEST_LIMIT_S = 1800
# These must reach a share of good batches, so nothing else runs on their cores.
OWN_CORES = {"chaos::a_short_run_of_faults_breaks_no_promise": 4, "check-next-level": 12}
# These programs of Rust tests only compute.
BACKGROUND_CORES = {"simulation": 16, "overload": 16, "index": 4}
KNOWN_COSTS = costs.read(costs.OF_OTHER_JOBS)


def places_for(cores: int) -> int:
    return cores // CORES_PER_SET * PLACES_PER_SET


def build(name: str, command: list[str], cores: int, *after: str) -> Job:
    seconds = KNOWN_COSTS.get(name, costs.Cost()).seconds
    return Job(name, "build", command, seconds, places_for(cores), BUILD_LIMIT_S, kind=Kind.BACKGROUND, after=after, needs_network=True)


def test(name: str, label: str, command: list[str], *after: str) -> Job:
    cost = KNOWN_COSTS.get(name, costs.Cost())
    if name in BACKGROUND_CORES:
        return replace(build(name, command, BACKGROUND_CORES[name], *after), label=label, needs_network=False)
    places = places_for(OWN_CORES.get(name, 0)) or cost.places
    return Job(name, label, command, cost.seconds, places, TEST_LIMIT_S, kind=Kind.TEST, after=("environment", *after))


def builds(cargo_test: list[str]) -> Iterator[Job]:
    """The longest tests wait for the first two, so those may use every core. The others leave some for tests that need cores of their own."""

    def rust_jobs(_: Outcome) -> Iterator[Job]:
        return (test(group.name, "rust", group.command) for group in rust_tests.jobs(cargo_test))

    yield build("release", ["cargo", "build", "--release", "--locked", "--package", "spectramesh"], 32)
    yield build("environment", ["bash", ".ci/environment"], 32)
    yield replace(build("rust-tests", [*cargo_test, "--no-run"], 20), further_jobs=rust_jobs)
    yield build("clippy", ["bash", ".ci/clippy"], 8)
    yield build("deny", ["bash", ".ci/deny"], 4)
    yield build("lint", ["bash", ".ci/lint"], 4)
    yield build("consistency", ["bash", ".ci/consistency"], 4)
    yield build("next-level", [sys.executable, "-B", "-m", "checks.next_level"], 12, "release")
    yield build("wheel", ["scripts/build-wheels", "--for-this-machine"], 4, "next-level", "environment")


def tests() -> Iterator[Job]:
    for file in sorted((ROOT / "python/tests").glob("test_*.py")):
        # The Rust tests have built the binary. Built alone, it would differ in its features and be compiled again.
        job = test(file.stem, "py", ["bash", ".ci/python", f"tests/{file.name}"], "rust-tests")
        yield replace(job, environment={"SPECTRAMESH_BINARY": str(TARGET / "debug/spectramesh"), "IS_PREPARED": "1"})
    yield test("reference-of-commands", "docs", ["scripts/describe_commands.py", RELEASE, "--check"], "release")
    yield test("runner", "unit", [sys.executable, "-B", "-m", "unittest", "discover", "-s", "checks/runner/tests"])
    yield replace(test("installed-wheel", "wheel", ["bash", ".ci/wheel"], "wheel"), needs_network=True)


def checks() -> Iterator[Job]:
    probes = [(probe, False) for probe in Catalogue((PROBES / "bugs.toml").read_text()).probes() if probe.is_in_ci]
    upgrade = check_job("check-next-level", ["--upgrade", f"{RELEASE}-next"])
    upgrade = replace(upgrade, places=places_for(OWN_CORES[upgrade.name]), after=("next-level",))
    for job in [upgrade, *check_jobs("short"), *probe_jobs(probes, is_each_alone=False)]:
        seconds = KNOWN_COSTS.get(job.name, costs.Cost(job.usual_seconds)).seconds
        environment = {**job.environment, "SPECTRAMESH": RELEASE}
        yield replace(job, command=[PYTHON, *job.command[1:]], usual_seconds=seconds, environment=environment, after=("release", "environment", *job.after))


def summary(outcomes: list[Outcome]) -> Iterator[str]:
    """The sums of what Cargo and pytest printed."""

    def total(label: str, line: str, word: str) -> int:
        lines = (found for each in outcomes if each.job.label == label for found in re.findall(rf"(?m)^{line}$", each.printed))
        return sum(int(count) for found in lines for count in re.findall(rf"(\d+) {word}", found))

    rust = "; ".join(f"{total('rust', 'test result: .*', word)} {word}" for word in ("passed", "failed", "ignored"))
    is_rust_well = all(each.is_acceptable for each in outcomes if each.job.label == "rust" or each.job.name == "rust-tests")
    yield f"Rust:\ntest result: {'ok' if is_rust_well else 'FAILED'}. {rust}"
    yield "Python: " + ", ".join(f"{total('py', '=+ .* in [0-9].* =+', word)} {word}" for word in ("passed", "failed", "error", "skipped"))
    passed, failed = sum(each.has_run_well for each in outcomes), sum(not each.is_acceptable for each in outcomes)
    yield f"All jobs: {passed} passed, {failed} failed, {len(outcomes) - passed - failed} skipped"


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("--note-costs", action="store_true", help="write what each job took to the two files called costs.toml")
    parser.add_argument("cargo_test", nargs="+", help="the command of the Rust tests")
    options = parser.parse_args()
    outcomes = report.run([*builds(options.cargo_test), *tests(), *checks()])
    print(*summary(outcomes), sep="\n")
    if options.note_costs:
        costs.note(costs.OF_PROBES, outcomes, FILES)
        costs.note(costs.OF_OTHER_JOBS, outcomes, {each.job.name for each in outcomes} - FILES.keys())
    return int(not all(each.is_acceptable for each in outcomes))


if __name__ == "__main__":
    sys.exit(main())
