"""An episode in a lab whose older records the directory has sealed, and the rule that its replicas agree."""
import re
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from .contexts import context_of
from .curators import Worker
from .regions import Regions
from .wire import call

SEALED = ["sealed_records"]
VOLUME = 1024


class Volumes(Regions):
    def fill_a_volume(self, lab):
        """The names and receipts of the new deposits that are sealed."""
        def save(nth):
            name = f"{self.shared.seed}.{lab}.sealed.{nth}.bulk1"
            receipt = self.wait(60, lambda: (outcome := self.operator.send(lab, self.labs[lab][0], name, "new"))["status"] in (200, 201) and outcome["body"])
            if not receipt:
                raise RuntimeError(f"{lab} did not take {name}")
            return name, receipt

        first = self.rng.getrandbits(30)
        with ThreadPoolExecutor(8) as pool:
            saved = list(pool.map(save, range(first, first + VOLUME)))
        last_sealed = max(receipt["deposit"] for _, receipt in saved) // VOLUME * VOLUME
        return [(name, receipt) for name, receipt in saved if receipt["deposit"] <= last_sealed]

    def compare_replicas(self):
        """The log keeps growing, so they are read until all have been seen at one entry. Each must have had the same revision there."""
        seen = defaultdict(dict)

        def look():
            for name in self.replicas:
                text = call(self.mesh.layout["urls"][name], "GET", "/metrics", timeout=1, keep=None)["body"] or ""
                if figures := dict(re.findall(r"(?m)^spectramesh_directory_(applied|revision) (\d+)", text)):
                    seen[figures["applied"]][name] = figures.get("revision")
            return next(((entry, revisions) for entry, revisions in seen.items() if len(revisions) == len(self.replicas)), None)

        if not (common := self.wait(60, look)):
            raise RuntimeError("the replicas were never seen at one entry")
        if None in common[1].values():  # As in 0.3.0. The other rules still judge the run.
            self.record.note("own_error", what="a replica does not export its revision")
        self.expect(len(set(common[1].values())) == 1, "SAV-1", f"the replicas differ at entry {common[0]}: their revisions are {common[1]}")
        in_doubt = [name for name in self.replicas if "state differs" in str(self.mesh.health(name)["body"])]
        self.expect(not in_doubt, "SAV-1", f"{in_doubt} say that their states differ")

    def sealed_records(self):
        """Sealed deposits are corrected and then withdrawn, while a follower or the leader is down. It gets those entries with their names erased."""
        rng = self.own()
        lab = rng.choice(self.labs_of(1))
        node, sealed = self.labs[lab][0], self.fill_a_volume(lab)
        curator = Worker(self.mesh.layout, self.record, self.shared, self.shared.seed, lab, 3)
        for turn, (name, receipt) in enumerate(rng.sample(sealed, min(4, len(sealed)))):
            leader = self.leader()
            away = leader if turn % 2 else rng.choice([other for other in self.replicas if other != leader])
            with self.holding([away]), self.down([away], rng.choice(["kill", "term"])):
                time.sleep(3)
                curator.correction(node, name, receipt, next(filter(None, (context_of(name, version) for version in count(1)))))
                if not self.wait(40, lambda name=name, receipt=receipt: curator.withdrawal(lab, node, name, receipt)["status"] in (200, 204)):
                    raise RuntimeError(f"{name} could not be withdrawn")
                time.sleep(4)
            # A lab that runs would give a skipped withdrawal again, and so hide the difference.
            with self.holding([node]), self.down([node]):
                for _ in range(3):
                    self.until_well(self.replicas)
                    self.strike("kill", [self.leader()], 3, rng)
                    if not (are_well := self.until_well(self.replicas, 60)):
                        break
                self.expect(are_well, "LIV-6", f"60 s after a change of leader, the replicas say {[self.mesh.health(one)['body'] for one in self.replicas]}")
                if not are_well:
                    return
                self.compare_replicas()
