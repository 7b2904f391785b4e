"""Runs one build, test or probe apart from all others, and gives its verdict."""

import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import cache
from pathlib import Path

from ..harness.machine import NO_REAL_DATA
from .catalogue import ROOT

PASSES, FAILS_AS_EXPECTED, PASSES_THOUGH_OPEN = "passes", "fails as expected", "PASSES, THOUGH OPEN"
FAILS, NO_VERDICT, NOT_RUN, LACKS_DATA = "FAILS", "GAVE NO VERDICT", "NOT RUN", "LACKS REAL DATA"
VERDICTS = {0: PASSES, 1: FAILS, 2: "NOT STAGED", NO_REAL_DATA: LACKS_DATA}
# With its own network, a job shares no port. With its own process ids, it signals no stranger, and all that it started ends with it.
APART = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "-"]


class Kind(Enum):
    BACKGROUND = auto()
    """A build, a linter or a simulation in virtual time. A busy machine cannot change its result, so it gives way to the others."""
    TEST = auto()
    PROBE = auto()
    """Its exit status also tells whether its scene was staged."""


@dataclass(frozen=True, eq=False)
class Job:
    name: str
    label: str
    """A probe's bugs, or a word for the job's group."""
    command: list[str]
    usual_seconds: float
    places: int
    time_limit_s: float
    is_expected_to_fail: bool = False
    environment: dict[str, str] = field(default_factory=dict)
    kind: Kind = Kind.PROBE
    after: tuple[str, ...] = ()
    """The jobs that must have passed first."""
    needs_network: bool = False
    further_jobs: Callable[["Outcome"], Iterable["Job"]] = lambda _: ()
    """Those that are known only once this one has passed."""


@dataclass(frozen=True)
class Outcome:
    job: Job
    verdict: str
    seconds: float = 0
    cpu_seconds: float = 0
    log: Path = Path(os.devnull)

    @property
    def printed(self) -> str:
        return self.log.read_text(errors="replace")

    @property
    def has_run_well(self) -> bool:
        """An open bug need not show in every run. But its probe must be staged, like any other."""
        return self.verdict in (PASSES, FAILS_AS_EXPECTED, PASSES_THOUGH_OPEN)

    @property
    def is_acceptable(self) -> bool:
        """Like a Rust test on real data, a probe that lacks them is left out aloud."""
        return self.has_run_well or self.verdict == LACKS_DATA

    def __str__(self) -> str:
        return f"{self.job.label:5} {self.verdict:19} {self.seconds:4.0f} s  {self.job.name}"


@cache
def can_run_apart() -> bool:
    return subprocess.run([*APART, "true"], capture_output=True).returncode == 0


def verdict_of(job: Job, status: int, printed: str) -> str:
    if job.kind is not Kind.PROBE:
        return NO_VERDICT if status < 0 else FAILS if status else PASSES
    if status and "Traceback (most recent call last)" in printed:
        return "CRASHED"
    if job.is_expected_to_fail and status in (0, 1):
        return FAILS_AS_EXPECTED if status else PASSES_THOUGH_OPEN
    return VERDICTS.get(status, NO_VERDICT)


class Launcher:
    def __init__(self, logs: Path) -> None:
        logs.mkdir(parents=True, exist_ok=True)
        self.logs = logs
        # The next run overwrites the logs, and a failure may not show twice.
        self.failures = logs / "failed" / time.strftime("%Y-%m-%dT%H-%M-%S")
        self.running: set[int] = set()

    def run(self, job: Job, cores: list[int]) -> Outcome:
        log, began = self.logs / f"{job.name}.log", time.monotonic()
        apart = APART if not job.needs_network and can_run_apart() else []
        command = ["taskset", "-c", ",".join(map(str, cores)), *["nice"] * (job.kind is Kind.BACKGROUND), *apart, *job.command]
        with log.open("w") as output, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
            # A probe that is killed cannot clear up, and some look at their mesh as another user.
            os.chmod(scratch, 0o755)
            environment = {**os.environ, **({} if job.needs_network else {"no_proxy": "*"}), **job.environment, "TMPDIR": scratch, "PYTHONUNBUFFERED": "1"}
            process = subprocess.Popen(command, cwd=ROOT, env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
            self.running.add(process.pid)
            (alarm := threading.Timer(job.time_limit_s, end_group, [process.pid])).start()
            # Until it is reaped, no other group can get its id.
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
            alarm.cancel()
            end_group(process.pid)
            self.running.remove(process.pid)
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        verdict = verdict_of(job, process.returncode, log.read_text(errors="replace"))
        outcome = Outcome(job, verdict, time.monotonic() - began, usage.ru_utime + usage.ru_stime, log)
        if not outcome.is_acceptable:
            self.failures.mkdir(parents=True, exist_ok=True)
            shutil.copy(log, self.failures)
        return outcome

    def end_all(self) -> None:
        for leader in list(self.running):
            end_group(leader)


def end_group(leader: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(leader, signal.SIGKILL)
