"""The episode `upgrade_records`: an upgrade during which curators change deposits whose records the old release has sealed."""
import hashlib
from itertools import count, islice

from . import data
from .contexts import VALUES, context_of
from .curators import Worker
from .volumes import Volumes

ROUNDS, EACH_ROUND = 6, 4  # Each node changes so many deposits: once before the upgrade, three times during it, and twice after it.
REVISION = 5  # Of the readers of the last release.


def converted(name: str) -> dict:
    """The options of a client that converts a run. The lab knows every reading of the run by its sources."""
    return {"sources": hashlib.sha256(name.encode()).hexdigest(), "revision": REVISION}


class OldRecords(Volumes):
    def upgrade_records(self) -> None:
        """In the lab that stays old, in the one whose nodes stay mixed, and in the one whose node goes back. In the end, the labs that lag upgrade too."""
        sealed = {lab: self.seal_runs(lab) for lab in (self.labs_of(nodes)[0] for nodes in (1, 2, 3))}

        def change_some() -> None:
            for lab, deposits in sealed.items():
                for node in self.labs[lab]:
                    self.spawn(self.change_sealed, lab, node, [deposits.pop() for _ in range(EACH_ROUND)])
            self.join()

        change_some()
        early = {lab: deposits.pop() for lab, deposits in sealed.items()}
        early = {lab: (name, self.replace(lab, self.labs[lab][0], name, receipt)[1]) for lab, (name, receipt) in early.items()}
        self.upgrade(meanwhile=change_some)
        change_some()
        self.switch(self.left_old, self.next_binary)
        self.await_health()
        change_some()
        for lab, run in early.items():
            self.replace(lab, self.labs[lab][0], *run, reading=2)
        self.compare_replicas()

    def save(self, lab: str, node: str, name: str, options: dict, accepted: tuple[int, ...] = (200, 201)) -> dict:
        """The outcome of the last try."""
        outcome = self.wait(40, lambda: (tried := self.operator.send(lab, node, name, "new", **options))["status"] not in (None, 503) and tried)
        if not outcome or outcome["status"] not in accepted:
            raise RuntimeError(f"{node} did not take {name}: {outcome}")
        return outcome

    def seal_runs(self, lab: str) -> list[tuple[str, dict]]:
        """Each will get a context with each of its replacements, which are told to inherit nothing."""
        candidates = (f"{self.shared.seed}.{lab}.run.{nth}.bulk9" for nth in count())
        fitting = (name for name in candidates if all(context_of(data.reading(name, nth)) for nth in (1, 2)))
        names = islice(fitting, ROUNDS * EACH_ROUND * len(self.labs[lab]) + 1)
        runs = [(name, self.save(lab, self.labs[lab][0], name, converted(name))["body"]) for name in names]
        self.fill_a_volume(lab)
        return runs

    def change_sealed(self, lab: str, node: str, deposits: list[tuple[str, dict]]) -> None:
        """All four are corrected. The first stays, the second is withdrawn, and the others are replaced. The last replacement is withdrawn too."""
        curator = Worker(self.mesh.layout, self.record, self.shared, self.shared.seed, lab, 3)
        for name, receipt in deposits:
            curator.correction(node, name, receipt, next(filter(None, (context_of(name, version) for version in count(1)))))
        replacements = [self.replace(lab, node, *deposit) for deposit in deposits[2:]]
        for deposit in (deposits[1], replacements[-1]):
            if not self.wait(40, lambda deposit=deposit: curator.withdrawal(lab, node, *deposit)["status"] in (200, 204)):
                raise RuntimeError(f"{deposit[0]} could not be withdrawn at {node}")

    def replace(self, lab: str, node: str, name: str, old: dict, reading: int = 1) -> tuple[str, dict]:
        """The live reading. Whether a refusal was due is for the rules to say."""
        new, uninherited = data.reading(name, reading), dict.fromkeys([*VALUES, "dataset"], "")
        seen = self.wait(40, lambda: (read := self.operator.read_context(lab, node, old))["status"] not in (None, 503) and read)
        outcome = self.save(lab, node, new, {**converted(name), **uninherited, "seen": seen, "replace": old["deposit"]}, accepted=(200, 201, 409))
        return (name, old) if outcome["status"] == 409 else (new, outcome["body"])
