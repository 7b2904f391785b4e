"""A curator's replacements: repeated, raced at two nodes, given up, and crossed by withdrawals and corrections."""
import time
from concurrent.futures import ThreadPoolExecutor

from . import data

FINAL = (200, 201, 400, 409, 412, 428)


def together(*acts):
    with ThreadPoolExecutor(len(acts)) as pool:
        return [future.result() for future in [pool.submit(act) for act in acts]]


class Replacer:
    """The run is out of its curator's list meanwhile, so nothing else replaces or withdraws it."""

    def __init__(self, curator, name, receipt):
        self.curator, self.rng, self.name, self.receipt = curator, curator.rng, name, receipt
        self.seen = None

    def send(self, name, why, node=None, **more):
        return self.curator.send(self.curator.lab, node or self.curator.node(), name, why, seen=self.seen, replace=self.receipt["deposit"], **more)

    def insist(self, name):
        """The name and the receipt, unless it is refused."""
        outcome = self.curator.until(lambda node: self.send(name, "replacement", node), *FINAL)
        return (name, outcome["body"]) if outcome and outcome["status"] < 300 else None

    def soon(self, act, *arguments):
        """A replacement takes some tens of ms, and this may come at any of its steps."""
        delay = self.rng.choice([0, self.rng.uniform(0, 0.06)])
        return lambda: (time.sleep(delay), act(*arguments))[1]

    def replace(self):
        curator, old, new = self.curator, (self.name, self.receipt), self.curator.next_reading(self.name)
        if curator.layout["has_contexts"]:
            self.seen = curator.read_context(curator.lab, curator.node(), self.receipt)
        fate = self.rng.choices(["plain", "twin", "rival", "correction", "withdrawal", "given up", "unrelated"], [33, 14, 14, 12, 10, 12, 5])[0]
        if fate == "given up":
            return self.give_up(new)
        if fate == "unrelated":  # A mistyped number.
            self.send(data.unrelated(new), "unrelated")
            return curator.saved.append(old)
        other = {"twin": (self.insist, new), "correction": (curator.correct_once, *old), "withdrawal": (curator.withdraw_run, *old)}.get(fate)
        other = (self.insist, curator.next_reading(self.name)) if fate == "rival" else other
        outcomes = together(self.soon(self.insist, new), *[self.soon(*other)] if other else [])
        if fate != "withdrawal":
            winner = next(filter(None, outcomes), None)
            self.go_on(*winner) if winner else curator.saved.append(old)

    def give_up(self, new):
        """One try, which the curator may not even wait for. The run is withdrawn afterwards, and must stay so."""
        if self.rng.random() < 0.6:
            self.send(new, "abandoned", timeout=self.rng.uniform(0.002, 0.05))
        else:
            self.send(new, "replacement")
        time.sleep(self.rng.choice([0, 0.5, 6]))
        self.curator.withdraw_run(self.name, self.receipt)

    def go_on(self, name, receipt):
        curator, draw = self.curator, self.rng.random()
        if self.rng.random() < 0.15:  # By the old receipt. That must not pass for the withdrawal of the run.
            curator.withdrawal(curator.lab, curator.node(), self.name, self.receipt)
        if self.rng.random() < 0.15:
            curator.send(curator.lab, curator.node(), self.name, "withdrawn")
        curator.gone.append(self.name)
        if draw < 0.2 and not curator.is_over():
            Replacer(curator, name, receipt).replace()
        elif draw < 0.35:
            curator.withdraw_run(name, receipt)
        else:
            curator.saved.append((name, receipt))
