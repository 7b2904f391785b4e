"""The episode `upgrade_mishaps`: an upgrade in which machines are down, cut off or restored at the worst times."""
import time

from .upgrade import Upgrade


class Mishaps(Upgrade):
    def upgrade_mishaps(self):
        self.level = self.releases()["level"]
        old_lab, mixed_lab = (self.labs[self.labs_of(count)[0]] for count in (1, 2))
        self.left_old = [old_lab[0], mixed_lab[0]]
        upgraded = [name for name in self.mesh.nodes if name not in self.left_old]
        with self.holding(upgraded), self.down(upgraded):
            for name in upgraded:
                self.back_up(name)
                self.mesh.nodes[name]["argv"][0] = self.next_binary
        self.await_health()
        backup = self.back_up_directory(self.rng)
        self.raise_unheard()
        regionals, leaves = ([name for name in self.aggregators if name.startswith(tier)] for tier in ("regional", "leaf"))
        for nodes in ([leaves[0], *regionals], regionals[:1], self.gateways[:1]):
            self.restore_machines_while_blind(*nodes)
        self.strike_mixed_lab(*mixed_lab)
        self.restore_labs_machine(self.labs[self.labs_of(3)[0]][0])
        self.restore_directory(backup, self.rng)
        self.await_health()
        self.expect(self.wait(30, lambda: self.releases()["level"] == self.level + 1), "UPG-7", "the level fell with a restore")
        self.record.note("laggards", nodes=self.left_old)

    def raise_unheard(self):
        """A gateway that has lost the directory stands in the way, and a lab that is down does not."""
        with self.holding(blind := self.gateways[1:]), self.blind(blind):
            time.sleep(0.5)
            refusal = self.new_command("admin", "raise-level")
        self.expect(refusal.returncode == 1 and f"{blind[0]} is silent" in refusal.stderr, "UPG-3", f"{blind} is cut off: {refusal}")
        with self.holding(absent := self.labs[self.labs_of(1)[1]]), self.down(absent):
            began = time.time()
            self.expect(self.wait(30, lambda: not self.new_command("admin", "raise-level").returncode), "UPG-3", "the level does not rise")
        self.record.note("level", began=began, got=time.time(), level=self.level + 1)
        unaware = lambda: [name for name in self.mesh.nodes if self.metric(name, r"level (\d+)") != self.level + 1]
        self.expect(self.wait(30, lambda: not unaware()), "UPG-6", f"the metrics of {unaware()} lack the new level")

    def blind(self, nodes):
        return self.cut("blind", nodes, [(nodes, self.replicas), (self.replicas, nodes)])

    def restore_machines_while_blind(self, too_old, *others):
        """They have their old disks, and no replica can tell them the level. One has its old binary too, and must get no search with the new option."""
        nodes, argv = [too_old, *others], self.mesh.nodes[too_old]["argv"]
        with self.holding(nodes), self.fault("old", nodes, disk=True, restarts=True), self.blind(nodes):
            with self.down(nodes):
                for name in nodes:
                    self.copy(self.mesh.folder / "old" / name, self.file_of(name))
                argv[0] = self.mesh.binary
            time.sleep(10)
            with self.down([too_old]):
                argv[0] = self.next_binary
        self.expect(self.until_well(nodes, 60), "UPG-4", f"{nodes} are not well with the new binary")

    def strike_mixed_lab(self, old, new):
        for kind in ("pause", "kill"):
            self.strike(kind, [new], 3, self.own())
        for name in (new, old):
            self.spoil("empty", name, 1, self.own())

    def restore_labs_machine(self, name):
        """Its lab has been wholly new at the new level. The old binary must still copy the later deposits, since that level has no format of the log."""
        self.mesh.nodes[name]["argv"][0] = self.mesh.binary
        self.spawn(self.spoil, "old", name, 1, self.own())
        self.left_old.append(name)
        self.join()
