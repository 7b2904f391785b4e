"""Shares out the cores. They come in sets of four, and a set has a few places, of which a job takes some or all."""

import math
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from .job import NOT_RUN, Job, Kind, Launcher, Outcome, can_run_apart

CORES_PER_SET = 4
PLACES_PER_SET = 12
# A job that needs whole sets begins this much sooner than its length alone would ask, since others must leave them first.
SECONDS_TO_EMPTY_A_SET = 60


def urgency(job: Job) -> tuple[bool, float]:
    """Jobs in the background come first, and then the longest jobs, so that none of them is left to run alone at the end."""
    return job.kind is Kind.BACKGROUND, job.usual_seconds + SECONDS_TO_EMPTY_A_SET * (job.places // PLACES_PER_SET)


class Cores:
    """A job that takes all places has its sets alone. In the other sets, jobs in the background use the time that the tests leave, and take no place."""

    def __init__(self, allowed: list[int]) -> None:
        starts = range(0, max(len(allowed) - CORES_PER_SET + 1, 1), CORES_PER_SET)
        self.sets = [allowed[start:start + CORES_PER_SET] for start in starts]
        self.places = PLACES_PER_SET * len(self.sets[0]) // CORES_PER_SET
        # Each set's jobs, and when each is expected to end.
        self.tenants: list[dict[Job, float]] = [{} for _ in self.sets]

    def admit(self, ready: list[Job], now: float) -> Iterator[tuple[Job, list[int]]]:
        """The jobs that can begin now, each with its cores. One that cannot has sets kept for it, which only a short job may use meanwhile."""
        kept_from: dict[int, float] = {}
        for job in sorted(ready, key=urgency, reverse=True):
            # A job that wants more than the machine has gets all of it.
            count = min(math.ceil(job.places / PLACES_PER_SET), len(self.sets))
            roomy = [number for number in range(len(self.sets)) if self.has_room(number, job) and now + job.usual_seconds <= kept_from.get(number, math.inf)]
            if len(roomy) >= (1 if job.kind is Kind.BACKGROUND else count):
                # The fullest first, which keeps whole sets free for those that need them.
                chosen = sorted(roomy, key=self.load, reverse=True)[:count]
                for number in chosen:
                    self.tenants[number][job] = now + job.usual_seconds
                yield job, sorted(core for number in chosen for core in self.sets[number])
            elif self.is_alone(job):
                empty_at = {number: self.empty_at(number, now) for number in range(len(self.sets)) if number not in kept_from}
                soonest = sorted(empty_at, key=empty_at.__getitem__)[:count]
                kept_from |= {number: empty_at[soonest[-1]] for number in soonest}

    def empty_at(self, number: int, now: float) -> float:
        """A job that is overdue is expected to run for as long again as it has overrun."""
        return now + max((abs(end - now) for end in self.tenants[number].values()), default=0)

    def release(self, job: Job) -> None:
        for jobs in self.tenants:
            jobs.pop(job, None)

    def has_room(self, number: int, job: Job) -> bool:
        others = self.tenants[number]
        if any(self.is_alone(each) for each in (job, *others)):
            return not others
        if job.kind is Kind.BACKGROUND:
            # On a small machine, more of them would only cost memory.
            return self.load(number)[0] < sum(map(len, self.sets))
        return self.load(number)[1] + job.places <= self.places

    def is_alone(self, job: Job) -> bool:
        # Without a network each, tests that share cores could also take each other's ports.
        return job.kind is not Kind.BACKGROUND and (job.places >= self.places or not can_run_apart())

    def load(self, number: int) -> tuple[int, int]:
        """The set's jobs in the background, and the places that its other jobs take."""
        others = [job for job in self.tenants[number] if job.kind is not Kind.BACKGROUND]
        return len(self.tenants[number]) - len(others), sum(job.places for job in others)


def run_all(jobs: list[Job], cores: Cores, launcher: Launcher) -> Iterator[Outcome]:
    """Gives every job an outcome, also one that cannot begin because a job that it needs has failed."""
    waiting, passed = list(jobs), set[str]()
    running: set[Future[Outcome]] = set()
    with ThreadPoolExecutor((cores.places + CORES_PER_SET * len(cores.sets)) * len(cores.sets)) as pool:
        try:
            while True:
                for job, seats in cores.admit([job for job in waiting if passed.issuperset(job.after)], time.monotonic()):
                    waiting.remove(job)
                    running.add(pool.submit(launcher.run, job, seats))
                if not running:
                    break
                ended, running = wait(running, return_when=FIRST_COMPLETED)
                for outcome in (each.result() for each in ended):
                    cores.release(outcome.job)
                    if outcome.is_acceptable:
                        passed.add(outcome.job.name)
                        waiting += outcome.job.further_jobs(outcome)
                    yield outcome
        finally:
            launcher.end_all()
    yield from (Outcome(job, NOT_RUN) for job in waiting)
