"""Episodes that stage one kind of trouble each, which chance alone would hardly bring about."""
import re
import shutil
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from itertools import islice
from urllib.parse import quote, urlsplit

from ..harness.member import DIRECTORY, SEARCH, Link, credentials, deposit_page
from . import member
from ..harness.ports import low_ports
from .episodes import Episodes
from .faults import CLOCKS, PLAIN
from .history import LIGHT
from .intruders import Intruders
from .wire import call

STAGED = ["revocations", "firewall", "abandoned_disk", "faulty_minority", "given_up", "second_process", "failing_unlinks", "clocks", "frozen_gateway",
          "power_cuts", "hostile_clients", "hostile_lab", "leaving", "short_of_a_replica", "labs_restart"]


class Scenes(Episodes):
    def __init__(self, mesh, record, shared, *more):
        super().__init__(mesh, record, shared, *more)
        self.intruders = Intruders(mesh, record, shared)

    def labs_of(self, count):
        return [lab for lab, nodes in self.labs.items() if len(nodes) == count]

    def until_well(self, nodes, seconds=20):
        return self.wait(seconds, lambda: all(self.mesh.health(name)["status"] == 200 for name in nodes))

    def leader(self):
        leads = lambda name: re.search(r"(?m)^spectramesh_directory_leading 1", call(self.mesh.layout["urls"][name], "GET", "/metrics", timeout=1, keep=None)["body"] or "")
        return self.wait(5, lambda: next(filter(leads, self.replicas), None)) or self.replicas[0]

    def has_receipt(self, lab, rng):
        return self.operator.send(lab, self.labs[lab][0], f"{self.shared.seed}.{lab}.short.{rng.getrandbits(30)}.bulk9", "new", timeout=4)["status"] == 201

    def restart_in_turn(self, nodes, rng):
        for name in nodes:
            self.strike(rng.choice(["kill", "term"]), [name], 0.6, rng)
            self.until_well([name])
            time.sleep(0.5)

    def look_at_last(self, lab):
        for name in self.labs[lab]:
            self.operator.listing(lab, name, final=True)
            files = [path.stem for path in Path(self.mesh.nodes[name]["data_dir"], "log").iterdir()]
            self.record.note("final", lab=lab, node=name, health=self.mesh.health(name), files=files)

    # Removals.

    def revocations(self):
        """Keys are revoked while the robbed lab and a gateway are down and a replica is frozen. Then all restart, and the directory goes back."""
        rng = self.own()
        backup, (lab, revoke) = self.back_up_directory(rng), self.intruders.enter()
        nodes = self.labs.get(lab, [])
        self.spawn(self.strike, "kill", [*nodes[:1], rng.choice(self.gateways)], 13, self.own())
        self.spawn(self.strike, "pause", nodes[1:], 16, self.own())  # The node that starts waits for this one.
        time.sleep(0.5)
        revoke()
        self.strike("pause", [rng.choice(self.replicas)], 11, rng)
        self.join()
        self.intruders.is_eager = True
        for name in rng.sample(self.replicas, 3):  # A replica on an old disk learns of the revocations only as it catches up.
            self.spoil(rng.choice(["old", "empty"]), name, 0.5, rng)
            self.restart_in_turn([name], rng)
        self.intruders.is_eager = False
        self.restore_directory(backup, rng)
        self.until_well(self.replicas)
        self.restart_in_turn(self.gateways + nodes, rng)

    def firewall(self):
        """A firewall that rejects leaves one node of each lab with a gateway, and without the directory. Deposits are withdrawn at another."""
        rng, withdrawals = self.own(), []
        proxied = {name for link in self.mesh.links for name in link}
        for lab in self.labs_of(2) + self.labs_of(3):
            name = f"{self.shared.seed}.{lab}.staged.{rng.getrandbits(30)}.bulk9"
            if (outcome := self.operator.send(lab, self.labs[lab][0], name, "new", timeout=10))["status"] == 201:
                withdrawals.append((lab, self.labs[lab][0], name, outcome["body"]))
        time.sleep(2)
        far, twin = [nodes[-1] for nodes in self.labs.values() if len(nodes) > 1], rng.choice("01")
        side = [rng.choice(self.gateways), *proxied.intersection(far), *[name for name in self.aggregators if name.endswith(twin)]]
        rest = [name for name in self.mesh.nodes if name not in side]
        self.spawn(self.strike, "kill", [name for name in far if name not in proxied], 18, self.own())
        with self.cut("split", side, [(side, rest), (rest, side)], rejects=True):
            time.sleep(1)
            for request in withdrawals:
                self.spawn(self.wait, 40, lambda request=request: self.operator.withdrawal(*request)["status"] in (200, 204))
            time.sleep(18)

    def leaving(self):
        """A lab leaves while its other node is down and a gateway cannot reach the directory, which then goes back. It is a run's last episode."""
        rng = self.own()
        lab = rng.choice(self.labs_of(2))
        (first, second), self.shared.leaver.value = self.labs[lab], list(self.labs).index(lab)
        backup = self.back_up_directory(rng)
        time.sleep(2)
        self.strike("power_cut", [first, second], 0, rng)
        time.sleep(13)
        self.look_at_last(lab)
        self.departed += [first, second]
        self.spawn(self.strike, "blind", [rng.choice(self.gateways)], 18, self.own())
        self.spawn(self.strike, "kill", [second], 4, self.own())
        time.sleep(0.5)

        def leave():
            self.record.note("departure", **(outcome := self.operator.at(lab, first, "DELETE", "/v1/membership")))
            return outcome["status"] in (200, 204)
        if not self.wait(30, leave):
            self.record.note("breach", promise="REM-7", what=f"{lab} could not leave in 30 s")
        self.join()
        self.restore_directory(backup, rng)
        self.restart_in_turn(self.gateways, rng)

    def failing_unlinks(self):
        """Half of the deletions fail, at nodes that do not restart. The inspector looks at their disks in the quiet that follows."""
        self.strike("failing_unlink", self.rng.sample(self.mesh.named("lab"), len(self.labs)), 8, self.own())
        time.sleep(20)

    # The directory.

    def faulty_minority(self):
        """As many replicas as the directory can spare are faulty, the leader among them. Deposits are owed throughout."""
        rng = self.own()
        for kind, hold in (("partly", 18), (rng.choice(["deaf", "mute", "cut", "pause"]), 11)):
            leader = self.leader()
            others = rng.sample([name for name in self.replicas if name != leader], len(self.replicas) - 1)
            with self.holding(self.replicas), self.down(others[:self.minority - 1]):
                unheard = others[-self.minority:]
                links = {"partly": [([leader], unheard), (unheard, [leader])], "deaf": [(["*"], [leader])], "mute": [([leader], ["*"])]}
                with self.paused([leader]) if kind == "pause" else self.cut("half_cut", [leader], links.get(kind) or links["deaf"] + links["mute"]):
                    time.sleep(hold)
            self.until_well(self.replicas)
            time.sleep(2)

    def empty_if_kept_out(self, names):
        """As the operator is told to."""
        if kept_out := [name for name in names if self.mesh.health(name)["status"] != 200]:
            with self.holding(kept_out), self.down(kept_out):
                for name in kept_out:
                    shutil.rmtree(self.mesh.nodes[name]["data_dir"])
                    Path(self.mesh.nodes[name]["data_dir"]).mkdir()
        if not self.until_well(self.replicas):
            self.record.note("breach", promise="LIV-5", what=f"replicas on good disks stay out after {names} came back from before a restore")

    def abandoned_disk(self):
        """After a restore, one replica starts on a disk of the history that was given up. Then enough others restart to need a recovery."""
        rng, abandoned = self.own(), self.mesh.folder / "abandoned"
        backup, (victim, *others) = self.back_up_directory(rng), rng.sample(self.replicas, len(self.replicas))
        for _ in range(3):  # Its log must be a few elections ahead.
            self.restart_in_turn([self.leader()], rng)
        with self.holding([victim]), self.down([victim]):
            self.copy(self.mesh.nodes[victim]["data_dir"], abandoned)
        self.restore_directory(backup, rng)
        self.until_well(self.replicas)
        time.sleep(3)
        with self.fault("abandoned", [victim], disk=True, restarts=True):
            with self.holding([victim]), self.down([victim]):
                self.copy(abandoned, self.mesh.nodes[victim]["data_dir"])
            time.sleep(3)
            self.strike("kill", others[:self.minority], 0.1, rng)
            time.sleep(7)
            self.empty_if_kept_out([victim])

    def given_up(self):
        """A majority of the disks are lost while the other replicas are paused. The operator goes on without those, and then they wake."""
        rng = self.own()
        backup, slots = self.back_up_directory(rng), rng.sample(range(len(self.replicas)), self.minority)
        absent = [self.replicas[slot] for slot in slots]
        lost = [name for name in self.replicas if name not in absent]
        self.restart_in_turn(self.replicas, rng)
        with self.fault("abandoned", absent, disk=True, restarts=True):
            with self.holding(self.replicas), self.paused(absent), self.fault("restore", lost, restarts=True, taken=self.copied_at[backup]) as entry:
                with self.down(lost):
                    for name in lost:
                        self.copy(backup, self.mesh.nodes[name]["data_dir"])
                    for name in self.replicas:
                        self.copy(backup, self.mesh.folder / "old" / name)
                entry["firm"] = (time.time(), time.time())
                without = [word for slot in slots for word in ("--without", str(slot))]
                recover = lambda: self.mesh.command("admin", "recover", *without, "--accept-data-loss").returncode == 0
                if not self.wait(30, lambda: self.until_well(lost, 1) or recover() and self.until_well(lost, 5)):
                    self.record.note("breach", promise="OPS-4", what=f"`admin recover` did not bring {lost} back in 30 s")
            time.sleep(13)
            self.empty_if_kept_out(absent)

    def short_of_a_replica(self):
        """A minority is down throughout. The others crash, or are all stopped, and go on. With an old or empty disk among them they must not."""
        rng, lab = self.own(), self.labs_of(1)[0]
        absent = rng.sample(self.replicas, self.minority)
        rest = [name for name in self.replicas if name not in absent]
        self.back_up(spoilt := rng.choice(rest))
        with ExitStack() as until_repaired:
            with self.holding(absent), self.down(absent):
                for kind, nodes in [*(("kill", [name]) for name in rest[:2]), (rng.choice(["kill", "term"]), rest)]:
                    time.sleep(2)
                    self.strike(kind, nodes, 0.5, rng)
                    if not self.wait(15, lambda: self.has_receipt(lab, rng)):
                        self.record.note("breach", promise="LIV-4", what=f"no receipt for 15 s after a {kind} of {nodes}, while {absent} are down")
                until_repaired.enter_context(self.fault(kind := rng.choice(["old", "empty"]), [spoilt], disk=True, restarts=True))
                with self.holding([spoilt]), self.down([spoilt]):
                    disk = self.mesh.nodes[spoilt]["data_dir"]
                    self.copy(self.mesh.folder / "old" / spoilt, disk) if kind == "old" else shutil.rmtree(disk)
                if self.until_well([spoilt], 8):
                    self.record.note("breach", promise="LIV-4", what=f"{spoilt} serves on an {kind} disk, while {absent} are down")
            self.until_well(self.replicas, 60)

    def labs_restart(self):
        """Lone nodes restart while the replicas fail one at a time. Each is owed again 5 s after its start."""
        rng = self.own()
        for lab in self.labs_of(1)[:3]:
            crashed, paused = rng.sample(self.replicas, 2)
            self.strike("kill", [crashed], 0.5, rng)
            self.until_well([crashed])
            self.strike("kill", self.labs[lab], 1.5, rng)
            time.sleep(rng.uniform(0, 0.3))
            self.strike("pause", [paused], 6, rng)
            self.until_well(self.replicas)
            time.sleep(1.5)

    # Machines.

    def second_process(self):
        """A lab's configuration is copied, given other ports, and started beside its node."""
        name = self.rng.choice(self.mesh.named("lab"))
        config, (port, peer_port) = self.mesh.config(name), islice(low_ports(), 2)  # At a port that was free long ago, another mesh may answer.
        text = config.read_text().replace(f'"{urlsplit(self.mesh.layout["urls"][name]).netloc}"', f'"127.0.0.1:{port}"')
        config.with_name("second.toml").write_text(re.sub(r'(?m)^peer_listen = .*', f'peer_listen = "127.0.0.1:{peer_port}"', text))
        with self.holding([name]), self.fault("second_process", [name]):
            self.mesh.start(second := name + "-second", [*self.mesh.nodes[name]["argv"][:-1], config.with_name("second.toml")])
            serves = self.wait(4, lambda: call(f"http://127.0.0.1:{port}", "GET", "/healthz", timeout=1)["status"] == 200)
            self.record.note("second_process", node=name, serves=serves)
            self.mesh.kill(second)

    def clocks(self):
        groups = [self.mesh.named("lab")] * 2 + [self.replicas, self.gateways, self.aggregators]
        self.streams(12, *[lambda rng, nodes=nodes: (rng.choice(CLOCKS), [rng.choice(nodes)]) for nodes in groups])

    def frozen_gateway(self):
        """A gateway's machine stands still, clocks too, for longer than a deposit may take to be searched."""
        gateway = self.rng.choice(self.gateways)
        self.spawn(self.strike, "freeze", [gateway], 14, self.own())
        time.sleep(12)
        with self.cut("deaf", [gateway], [(self.replicas, [gateway])]):  # Its first read of the directory takes a while.
            time.sleep(3.5)

    def power_cuts(self):
        """What was not synced is lost: at single nodes, at whole labs, and in the end everywhere at once."""
        def a_group(rng):
            nodes = rng.choice([*self.labs.values(), self.replicas, self.replicas, self.gateways[:1]])
            return rng.choice(["power_cut"] * 4 + ["slow_disk", rng.choice(PLAIN)]), rng.sample(nodes, rng.choice([1, len(nodes)]))
        self.streams(10, *[a_group] * 5)
        self.join()
        self.until_well(self.replicas)
        time.sleep(2)
        self.strike("power_cut", list(self.mesh.nodes), 0.1, self.own())

    # One party against the others. The load is light, so that nothing may be refused.

    def repeat(self, seconds, rest, act):
        until = time.time() + seconds
        while time.time() < until:
            with suppress(OSError):
                act()
            time.sleep(rest)

    def hostile_clients(self):
        """A stranger and a researcher send peptides that take much work to read, or to correct."""
        everywhere = lambda count: quote(f"<[{'|'.join(['.111'] * count)}]@{','.join('A' * 45)}>{'A' * 91}")
        url, token = self.mesh.layout["gateways"][self.rng.choice(self.gateways)], self.mesh.guests[-1]["token"]
        requests = [("/web/peptide.json?proforma=" + everywhere(166), None)] * 2 + [("/v1/peptides?peptide=" + everywhere(780), token)]
        requests += [("/v1/peptides?deadline_ms=20000&peptide=" + quote("K" + "[qzwxvjkyfbqzwxvjkyfb]" * 46), token)] * 8
        self.lighten()
        with self.fault("hostile", []):
            for request in requests:
                self.spawn(self.repeat, 8, 0.25, lambda request=request: call(url, "GET", *request, timeout=1))
            self.join()

    def lighten(self):
        if self.shared.rate.value > LIGHT * self.limit:
            self.load(0.25)
            time.sleep(5)

    def hostile_lab(self):
        """A lab's own key sends calls that swell, leaves replies unread, and sends a leaf frames that swell."""
        lab = self.rng.choice(self.labs_of(1))
        key, held = credentials(next(iter(self.mesh.spare_keys[lab].values()))), []
        replica, leaf = self.mesh.setting(self.leader(), "listen")[0], self.mesh.setting(self.labs[lab][0], "leaves")[0]

        def swell_the_log():
            link, until = Link(replica, key, DIRECTORY, member.TIMEOUT), time.time() + 10
            for _ in range(90):
                time.time() < until and link.call(member.swelling_restore())

        def leave_unread():
            held.append(link := Link(replica, key, DIRECTORY, member.TIMEOUT))
            for _ in range(24):
                link.send(*[b"\x01" + deposit_page(0)] * 16)
                time.sleep(0.015)

        def swell_the_leaf():
            held.append(link := Link(leaf, key, SEARCH, member.TIMEOUT))
            link.send(member.swelling_reply(link.receive()[:1]))

        self.lighten()
        sizes = {name: [self.mesh.resident_mb(name)] for name in self.replicas + self.aggregators}
        with self.fault("hostile", self.labs[lab]):
            for seconds, rest, act in ((0.01, 0, swell_the_log), (8, 0, leave_unread), (3, 0.2, swell_the_leaf)):
                self.spawn(self.repeat, seconds, rest, act)
            self.repeat(11, 0.1, lambda: [seen.append(self.mesh.resident_mb(name)) for name, seen in sizes.items()])
            self.join()
            self.record.note("memory", links=len(held), grown_mb={name: max(seen) - seen[0] for name, seen in sizes.items()})
            held.clear()
