"""Labs full of replicates, which tie across labs and make bars, with the answer that each coverage must have."""

import json
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np

from checks.harness.client import bearer, opened
from checks.harness.machine import BINARY
from checks.harness.member import credentials, keys_of
from checks.harness.nodes import Node, setting
from checks.harness.own_lab import OwnLab
from checks.harness.scene import Scene, stop
from checks.harness.spectra import entry, peptide_number
from checks.promises.oracle import prepare, score

# Unless they are hurried, all but the first wave wait for its bars.
NEVER_HURRIED = "--set", "gateway.guess_thresholds=false"
QUERIES, PEAKS = 8, 24
Hit = tuple[int, str, int, int, str]
"""The score negated, lab, deposit, index and peptide, which is the order of an answer."""


def query(number: int) -> dict[str, Any]:
    rng = random.Random(number)
    return {"precursor_mz": 500.0 + 10 * number, "charge": 2, "mz": [700.0 + 20 * peak for peak in range(PEAKS)],
            "intensity": [rng.randint(30, 100) for _ in range(PEAKS)]}


def prepared(spectrum: dict[str, Any]) -> Any:
    return prepare(np.array([spectrum["precursor_mz"] * 1e5]), np.array([spectrum["mz"]]) * 1e4, np.array([spectrum["intensity"]]))


class Replicates:
    def __init__(self, mesh: Scene) -> None:
        self.mesh, self.rng = mesh, random.Random(78)
        self.hits: list[list[Hit]] = [[] for _ in range(QUERIES)]
        self.live: list[tuple[int, int]] = []
        self.answers: list[tuple[dict[str, Any], dict[str, Any]]] = []

    def deposit(self, lab: int, own_label: str | None = None, is_best: bool = False) -> None:
        """Each query gets two peptides that share most of its peaks, and four that share few. `own_label` adds one that shares all."""
        entries = []
        for number in range(QUERIES):
            shares = [(nth, PEAKS - 1 if is_best else self.rng.randint(14, 22)) for nth in range(2)]
            shares += [(nth, self.rng.randint(2, 5)) for nth in self.rng.sample(range(2, 40), 4)]
            labels = [(f"{peptide_number(100 * number + nth)}[Unweighed]", shared) for nth, shared in shares]
            for label, shared in labels + ([(own_label, PEAKS)] if own_label else []):
                # The other peaks match nothing, so spectra that differ can have the very same score.
                mz = query(number)["mz"]
                spectrum = {**query(number), "mz": mz[:shared] + [round(it + self.rng.uniform(2, 18), 3) for it in mz[shared:]]}
                positions, weights = prepared(query(number))
                entries.append((number, label, spectrum, int(score(positions[0], weights[0], {}, *prepared(spectrum))[0][0])))
        body = b"".join(entry(label, spectrum["precursor_mz"], spectrum) for _, label, spectrum, _ in entries)
        # A deposit without a receipt may count later, and would be unknown here.
        for _ in range(60):
            status, receipt = self.mesh.at_lab(lab, "/v1/deposits?name=run.mgf", body)
            if status in (200, 201):
                break
            if status == 409:  # By chance it looks like a withdrawn one.
                return
            assert status in (0, 503), receipt
            time.sleep(0.5)
        self.live.append((lab, receipt["deposit"]))
        for index, (number, label, _, millionths) in enumerate(entries):
            self.hits[number].append((-millionths, receipt["lab"], receipt["deposit"], index, label))

    def renew(self, lab: int) -> None:
        """Adds a deposit, and withdraws the lab's oldest."""
        self.deposit(lab)
        self.live.remove(oldest := next(it for it in self.live if it[0] == lab))
        self.mesh.at_lab(lab, f"/v1/deposits/{oldest[1]}", method="DELETE")

    def void_bars(self, lab: int) -> None:
        """Has the best hits of all retired soon after their deposit. A gateway can hear of that before the lab does."""
        self.deposit(lab, is_best=True)
        time.sleep(0.5)
        number = next(it[1] for it in reversed(self.live) if it[0] == lab)
        self.mesh.spawn([BINARY, "admin", "retire", f"lab-{lab:04}", number, "--yes", "--mesh", self.mesh.folder])
        time.sleep(0.7)

    def search(self, gateway: str, named_only: bool = False, **options: Any) -> None:
        options = {"k": random.choice([3, 10]), "deadline_ms": 2500, **options}
        body = json.dumps({"spectra": [query(number) for number in range(QUERIES)], **options}).encode()
        headers = {**bearer(self.mesh.token(0)), "Content-Type": "application/json", **({"SpectraMesh-Named-Only": "1"} if named_only else {})}
        with opened(gateway + "/v1/search", "POST", body, headers, 10) as reply:
            if reply and reply.status == 200:
                self.answers.append(({**options, "named_only": named_only}, json.load(reply)))

    @contextmanager
    def under(self, *chores: Callable[[], object]) -> Iterator[None]:
        """Searches at each gateway meanwhile, and repeats each chore in a thread of its own."""
        over = threading.Event()

        def repeat(chore: Callable[[], object]) -> None:
            while not over.wait(0.05):
                chore()

        searches = [lambda at=at: self.search(at, named_only=random.random() < 0.5) for at in self.mesh.layout["gateways"]]
        threads = [threading.Thread(target=repeat, args=[chore]) for chore in [*searches, *chores]]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            over.set()
            for thread in threads:
                thread.join()

    def expected(self, number: int, options: dict[str, Any], coverage: dict[str, Any]) -> list[Hit]:
        def top(hits: list[Hit]) -> list[Hit]:
            best: dict[str, Hit] = {}
            for hit in sorted(hits):
                best.setdefault(hit[4], hit)
            return list(best.values())[:options["k"]]

        retired = coverage.get("retired", {})
        of_labs = [top([hit for hit in self.hits[number] if hit[1] == lab and hit[2] <= count and hit[2] not in retired.get(lab, ())])
                   for lab, count in coverage["covered"].items()]
        return top([hit for hits in of_labs for hit in hits if not (options["named_only"] and hit[4].startswith("X["))])

    def wrong_answers(self) -> list[str]:
        """Of those since the last call."""
        answers, self.answers, wrong = self.answers, [], []
        print(dict(Counter(answer["status"] for _, answer in answers)), flush=True)
        for options, answer in answers:
            for number, result in enumerate(answer["results"]):
                got = [(-round(hit["score"] * 1e6), hit["lab"], hit["deposit"], hit["index"], hit["peptide"]) for hit in result["hits"]]
                if got != (expected := self.expected(number, options, answer["coverage"])):
                    wrong.append(f"{options}: {set(got) - set(expected)} in place of {set(expected) - set(got)}")
        return wrong


def spy_in_place_of(mesh: Scene, node: Node) -> list[OwnLab]:
    key = credentials(keys_of(mesh, node))
    stop(mesh, node)
    return [OwnLab(leaf, key, int(node["lab"].removeprefix("lab-"))) for leaf in setting(node, "leaves")]


def take_bars(spy: list[OwnLab]) -> Counter[str]:
    seen: Counter[str] = Counter()
    for link in spy:
        bars, link.bars = link.bars, []
        seen.update(bars)
    return seen
