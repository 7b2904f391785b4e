"""Shares out the cores. They come in sets of four, and a set has a few places, of which a job takes some or all."""

import math
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from .job import Job, Launcher, Outcome

CORES_PER_SET = 4
PLACES_PER_SET = 4

Seats = dict[int, int]
"""How many places a job has in each of its sets."""


class Cores:
    def __init__(self, allowed: list[int]) -> None:
        starts = range(0, max(len(allowed) - CORES_PER_SET + 1, 1), CORES_PER_SET)
        self.sets = [allowed[start:start + CORES_PER_SET] for start in starts]
        self.places = PLACES_PER_SET * len(self.sets[0]) // CORES_PER_SET
        self.free = [self.places] * len(self.sets)

    def take(self, places: int) -> Seats | None:
        """A job that wants more than the machine has gets all of it."""
        each, count = min(places, self.places), min(math.ceil(places / PLACES_PER_SET), len(self.sets))
        roomy = [number for number, free in enumerate(self.free) if free >= each]
        if len(roomy) < count:
            return None
        # The fullest first, which keeps whole sets free for those that need them.
        seats = dict.fromkeys(sorted(roomy, key=self.free.__getitem__)[:count], each)
        for number in seats:
            self.free[number] -= each
        return seats

    def give_back(self, seats: Seats) -> None:
        for number, places in seats.items():
            self.free[number] += places

    def of(self, seats: Seats) -> list[int]:
        return sorted(core for number in seats for core in self.sets[number])


def run_all(jobs: list[Job], cores: Cores, launcher: Launcher) -> Iterator[Outcome]:
    """Begins with the widest and longest jobs, so that none of them is left to run alone at the end."""
    waiting = sorted(jobs, key=lambda job: (job.places > PLACES_PER_SET, job.usual_seconds * job.places), reverse=True)
    running: dict[Future[Outcome], Seats] = {}
    with ThreadPoolExecutor(sum(cores.free)) as pool:
        try:
            while waiting or running:
                for job in list(waiting):
                    if seats := cores.take(job.places):
                        waiting.remove(job)
                        running[pool.submit(launcher.run, job, cores.of(seats))] = seats
                for ended in wait(running, return_when=FIRST_COMPLETED).done:
                    cores.give_back(running.pop(ended))
                    yield ended.result()
        finally:
            launcher.end_all()
