"""The episode `upgrade`: docs/guide/upgrading.md, followed under load, from the last release to this build, or on to next_level/example.py."""
import hashlib
import json
import re
import struct
import subprocess
import time
from pathlib import Path

from .scenes import Scenes
from .wire import call

# After a node is well again. A lab dials a leaf that was away within a second.
PAUSES = {"directory": 0.5, "gateway": 1, "aggregator": 2, "lab": 0.5}


class Upgrade(Scenes):
    """`mesh.binary` is the old release, and `next_binary` the new."""
    next_binary = None

    def expect(self, holds, promise, what):
        if not holds:
            self.record.note("breach", promise=promise, what=what)

    def new_command(self, *words):
        return subprocess.run([self.next_binary, *words, "--mesh", self.mesh.folder / "mesh"], capture_output=True, text=True, timeout=60)

    def announce(self, holds, promise, when, *text):
        """Only the made-up level has this command."""
        if self.mesh.layout["has_made_up_level"]:
            self.expect(holds(said := self.new_command("admin", "announce", *text)), promise, f"a new command {when}: {said}")

    def releases(self):
        return json.loads(self.new_command("status", "--json").stdout)["releases"]

    def metric(self, name, pattern):
        found = re.search(rf"(?m)^spectramesh_{pattern}", call(self.mesh.layout["urls"][name], "GET", "/metrics", timeout=5, keep=None)["body"] or "")
        return found and int(found[1])

    def file_of(self, name, file=""):
        return Path(self.mesh.nodes[name]["data_dir"], file)

    def formats(self):
        """Of the files that the next level changes."""
        paths = [self.file_of(name, "snapshot" if name in self.replicas else "revocations") for name in self.mesh.nodes]
        return {name: struct.unpack_from("<I", path.read_bytes(), 8)[0] for name, path in zip(self.mesh.nodes, paths) if path.exists()}

    def switch(self, names, binary):
        """One node at a time."""
        for name in names:
            with self.holding([name]), self.down([name], "term"):
                self.mesh.nodes[name]["argv"][0] = binary
            self.expect(self.until_well([name], 60), "UPG-1", f"{name} is not well after its binary was replaced by {binary}")
            time.sleep(PAUSES[self.mesh.nodes[name]["role"]])

    def mix(self):
        """Before any load: every second node of each role gets the new binary, so that twins and a lab's nodes differ."""
        newer = [name for role in PAUSES for name in self.mesh.named(role)[self.shared.seed % 2::2]]
        for name in newer:
            self.mesh.kill(name)
            self.mesh.nodes[name]["argv"][0] = self.next_binary
            self.mesh.start(name)
        self.until_well(self.mesh.nodes, 60)
        levels = {name: self.metric(name, r'build_info.*newest_wire="(\d+)"') for name in self.mesh.nodes}
        if None in levels.values() or {name for name, level in levels.items() if level > min(levels.values())} != set(newer):
            raise RuntimeError(f"the versions are not mixed: {levels}")
        self.record.note("mixed", nodes=newer)

    def upgrade(self, meanwhile=lambda: None):
        """`meanwhile` is called when half of the nodes are new, when some have gone back, and when the level has risen."""
        self.mesh.command("admin", "raise-level")
        self.level, self.format = self.releases()["level"], max(self.formats().values())
        self.old_lab, mixed_lab = self.labs_of(1)[0], self.labs_of(2)[0]
        self.left_old = [self.labs[self.old_lab][0], self.labs[mixed_lab][0]]
        began = time.time()
        self.roll(meanwhile)
        self.take_back(meanwhile)
        for name in self.mesh.nodes:
            self.back_up(name)
        backup = self.back_up_directory(self.rng)
        self.raise_level()
        self.use_new_level()
        meanwhile()
        time.sleep(8)
        self.record.note("upgrade", start=began, end=time.time())
        self.record.note("laggards", nodes=self.left_old)
        # What follows is no part of an upgrade, and may cost batches.
        self.start_too_old()
        self.restore_lower_level(backup)

    def roll(self, meanwhile):
        """In an order that gives every kind of link an old end and a new one, both ways round."""
        rounds = [[nodes[turn] for nodes in self.labs.values() if turn < len(nodes) and nodes[turn] not in self.left_old] for turn in range(3)]
        self.switch([self.replicas[0], self.gateways[0], *self.aggregators[::2], *rounds[0]], self.next_binary)
        meanwhile()
        refusal = self.new_command("admin", "raise-level")
        named = set(re.findall(r"(?m)^  (?:directory|gateway|aggregator) (\S+) runs", refusal.stderr))
        old = {*self.gateways[1:], *self.aggregators[1::2], *(self.mesh.setting(name, "listen")[0] for name in self.replicas[1:])}
        self.expect(refusal.returncode == 1 and named == old and f"  {self.old_lab} runs" in refusal.stderr, "UPG-3", f"{old} are old: {refusal}")
        self.switch([*self.replicas[1:], *rounds[1], *self.aggregators[1::2], *self.gateways[1:], *rounds[2]], self.next_binary)

    def take_back(self, meanwhile):
        """Nothing new has been logged or written yet, so one node of each role goes back, and forward again."""
        self.announce(lambda said: said.returncode == 1 and f"needs level {self.level + 1}" in said.stderr, "UPG-2", "before the level rose", "early")
        self.expect(set((formats := self.formats()).values()) == {self.format}, "UPG-2", f"formats before the level rose: {formats}")
        self.one_of_each_role = [self.leader(), self.gateways[0], self.aggregators[-1], self.labs[self.labs_of(3)[0]][0]]
        self.switch(self.one_of_each_role, self.mesh.binary)
        meanwhile()
        self.switch(self.one_of_each_role, self.next_binary)
        with self.holding([absent := self.aggregators[0]]), self.down([absent], "term"):
            refusal = self.new_command("admin", "raise-level")
        self.expect(refusal.returncode == 1 and f"{absent} is silent" in refusal.stderr, "UPG-3", f"{absent} is down: {refusal}")
        self.until_well([absent], 60)

    def raise_level(self):
        began, raised = time.time(), self.new_command("admin", "raise-level")
        left_out = re.findall(r"(?m)^  (\S+) runs", raised.stdout)
        self.expect(raised.returncode == 0 and left_out == [self.old_lab], "UPG-3", f"only {self.old_lab} is old: {raised}")
        self.record.note("level", began=began, got=time.time(), level=self.level + 1)
        unaware = lambda: [name for name in self.mesh.nodes if self.metric(name, r"level (\d+)") != self.level + 1]
        self.expect(self.wait(20, lambda: not unaware()), "UPG-6", f"the metrics of {unaware()} lack the new level")
        truth = {name: self.level + (name not in self.left_old) for name in self.mesh.nodes}
        measured = {name: self.metric(name, r'build_info.*newest_wire="(\d+)"') for name in self.mesh.nodes}
        names = {self.mesh.setting(name, "listen")[0]: name for name in self.replicas}
        # The old command reads the new mesh too.
        for releases in (self.releases(), json.loads(self.mesh.command("status", "--json").stdout)["releases"]):
            shown = {names.get(node["name"], node["name"]): node["newest_level"] for node in releases["nodes"]}
            self.expect(shown == measured == truth and releases["level"] == self.level + 1, "UPG-6", f"`status` has {releases}, and the metrics {measured}")

    def use_new_level(self):
        self.announce(lambda said: said.stdout == "welcome\n", "UPG-2", "after the level rose", "welcome")
        # Every node writes its revocations again.
        self.new_command("admin", "revoke-certificate", "12345")
        due = {name: self.format + (self.mesh.layout["has_made_up_level"] and name not in self.left_old) for name in self.mesh.nodes}
        self.expect(self.wait(60, lambda: self.formats() == due), "UPG-2", f"formats after the level rose: {self.formats()}")

    def start_too_old(self):
        """The old binary must stop by itself: on the node's own folder, which it leaves as it is, and on a copy from before the level rose."""
        for name in self.one_of_each_role:
            folder, aside = self.file_of(name), self.mesh.folder / "aside"
            digests = lambda folder=folder: {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}
            with self.holding([name]), self.down([name], "term", disk=name not in self.mesh.named("lab") and "old"):
                before = digests()
                self.see_it_stop(name, f"has run at level {self.level + 1}")
                self.expect(digests() == before, "UPG-4", f"the old binary changed the folder of {name}")
                if self.mesh.nodes[name]["role"] != "lab":
                    folder.rename(aside)
                    self.copy(self.mesh.folder / "old" / name, folder)
                    self.see_it_stop(name, f"the mesh is at level {self.level + 1}")
                    self.copy(aside, folder)
                    aside.rename(aside.with_name(f"aside-{name}"))
            self.expect(self.until_well([name], 60), "UPG-4", f"{name} is not well after the old binary had tried its folder")

    def see_it_stop(self, name, words):
        try:
            ended = subprocess.run([self.mesh.binary, *self.mesh.nodes[name]["argv"][1:]], capture_output=True, text=True, timeout=30)
            self.expect(ended.returncode == 1 and words in ended.stderr.splitlines()[-1], "UPG-4", f"the old {name} ended so: {ended}")
        except subprocess.TimeoutExpired:
            self.expect(False, "UPG-4", f"the old {name} did not stop")

    def restore_lower_level(self, backup):
        self.announce(lambda said: said.stdout == "welcome\n", "UPG-2", "has lost its effect")
        self.restore_directory(backup, self.rng)
        self.await_health()
        self.expect(self.wait(30, lambda: self.releases()["level"] == self.level + 1), "UPG-7", "the level fell with a restore")
        self.announce(lambda said: said.stdout == "again\n", "UPG-7", "after a restore", "again")
