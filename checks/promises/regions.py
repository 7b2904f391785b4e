"""Episodes for a mesh of several regions, whose tree must heal."""
import re
import time

from .mishaps import Mishaps

REGIONAL = ["lost_region", "drained_region", "regional_storm"]


class Regions(Mishaps):
    def region_of(self, name):
        return re.search(r"(?m)^region = (\d+)", self.mesh.config(name).read_text())[1]

    def a_region(self, rng):
        """Its number, its aggregators, and the labs that dial them."""
        listening = {self.mesh.setting(name, "listen")[0]: self.region_of(name) for name in self.aggregators}
        homes = {lab: listening[self.mesh.setting(nodes[0], "leaves")[0]] for lab, nodes in self.labs.items()}
        region = rng.choice(list(homes.values()))
        return region, [name for name in self.aggregators if self.region_of(name) == region], [lab for lab, home in homes.items() if home == region]

    def lost_region(self):
        """All aggregators of a region die or freeze. Its labs are owed again after 15 s, and the others all the time."""
        rng = self.own()
        for stop in rng.sample([self.down, self.paused], 2):
            _, nodes, labs = self.a_region(rng)
            with self.holding(nodes), stop(nodes, strands=labs):
                time.sleep(22)
            time.sleep(10)

    def drained_region(self):
        """A region is drained, stopped and brought back. Every lab is owed throughout."""
        region, nodes, _ = self.a_region(self.own())
        drained = self.mesh.command("admin", "drain", "--region", f"region-{region}")
        self.expect(drained.returncode == 0, "LIV-13", f"region {region} was not drained: {drained}")
        with self.holding(nodes), self.down(nodes, "term", strands=[]):
            time.sleep(6)
        self.until_well(nodes)
        undone = lambda: self.mesh.command("admin", "drain", "--region", f"region-{region}", "--undo").returncode == 0
        self.expect(self.wait(10, undone), "LIV-13", f"the draining of region {region} could not be undone")
        time.sleep(12)

    def regional_storm(self):
        """While the tree heals, the stranded labs and other aggregators fail, and the directory goes back. Then a whole region is cut off."""
        rng = self.own()
        _, nodes, labs = self.a_region(rng)
        others = [name for name in self.aggregators if name not in nodes]
        with self.holding(nodes), self.down(nodes):
            self.spawn(self.go_back, self.own(), 10)
            self.streams(18, self.a_lab(False, labs), self.a_lab(False), lambda rng: (rng.choice(["kill", "pause", "cut"]), rng.sample(others, 4)))
            self.join()
        self.await_health()
        region, _, _ = self.a_region(rng)
        side = [name for name in self.mesh.nodes if self.region_of(name) == region]
        rest = [name for name in self.mesh.nodes if name not in side]
        with self.cut("split", side, [(side, rest), (rest, side)]):
            time.sleep(16)
