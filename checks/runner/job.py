"""Runs one probe or check apart from all others, and gives its verdict."""

import os
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from .catalogue import ROOT

PASSES, FAILS_AS_EXPECTED, PASSES_THOUGH_OPEN = "passes", "fails as expected", "PASSES, THOUGH OPEN"
VERDICTS = {0: PASSES, 1: "FAILS", 2: "NOT STAGED"}
# With its own network, a job shares no port. With its own process ids, it signals no stranger, and all that it started ends with it.
APART = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "-"]


@dataclass(frozen=True)
class Job:
    name: str
    bugs: str
    command: list[str]
    usual_seconds: float
    places: int
    time_limit_s: float
    is_expected_to_fail: bool = False
    environment: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Outcome:
    job: Job
    verdict: str
    seconds: float
    cpu_seconds: float
    log: Path

    @property
    def is_acceptable(self) -> bool:
        """An open bug need not show in every run. But its probe must be staged, like any other."""
        return self.verdict in (PASSES, FAILS_AS_EXPECTED, PASSES_THOUGH_OPEN)

    def __str__(self) -> str:
        return f"{self.job.bugs:5} {self.verdict:19} {self.seconds:4.0f} s  {self.job.name}"


@cache
def can_run_apart() -> bool:
    return subprocess.run([*APART, "true"], capture_output=True).returncode == 0


def verdict_of(status: int, printed: str, is_expected_to_fail: bool) -> str:
    if status and "Traceback (most recent call last)" in printed:
        return "CRASHED"
    if is_expected_to_fail and status in (0, 1):
        return FAILS_AS_EXPECTED if status else PASSES_THOUGH_OPEN
    return VERDICTS.get(status, "GAVE NO VERDICT")


class Launcher:
    def __init__(self, logs: Path) -> None:
        logs.mkdir(parents=True, exist_ok=True)
        self.logs = logs
        self.running: set[int] = set()

    def run(self, job: Job, cores: list[int]) -> Outcome:
        log, began = self.logs / f"{job.name}.log", time.monotonic()
        command = ["taskset", "-c", ",".join(map(str, cores)), *(APART if can_run_apart() else []), *job.command]
        with log.open("w") as output, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
            # A probe that is killed cannot clear up, and some look at their mesh as another user.
            os.chmod(scratch, 0o755)
            environment = {**os.environ, "no_proxy": "*", **job.environment, "TMPDIR": scratch, "PYTHONUNBUFFERED": "1"}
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
        verdict = verdict_of(process.returncode, log.read_text(errors="replace"), job.is_expected_to_fail)
        return Outcome(job, verdict, time.monotonic() - began, usage.ru_utime + usage.ru_stime, log)

    def end_all(self) -> None:
        for leader in list(self.running):
            end_group(leader)


def end_group(leader: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(leader, signal.SIGKILL)
