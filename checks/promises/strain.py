"""Episodes in which the mesh must stay quick, and not only right. Each sets its own load, and notes the spans that strain_rules.py compares."""
import re
import signal
import time
from contextlib import contextmanager

from . import capacity, data
from .limits import Limits
from .wire import call

STRAINED = ["starved_gateways", "starved_leaves", "starved_regionals", "stalled_labs", "quick_restarts", "kills_under_load", "pausing_labs", "orderly_shutdown",
            "honest_health"]
LARGE_LABS, TIMES_LARGER = (0, 3, 6), 5  # Their places. Each has one node.
STARVED_AT, SLACK = 0.125, 1.2  # A starved tier gets a little more CPU than it needs at this share of the mesh's limit.
PERIOD, SAVINGS = 0.004, 0.02  # How often a starved node's CPU is read, and for how long it may save up its share.
BACK_WITHIN = 3  # A lab that restarts with no other fault.
NOTICED_WITHIN = 6  # A replica fails its /healthz after 4 s without a confirmed read, and begins those twice a second.


def first_size(place, spectra, episodes):
    return spectra * (TIMES_LARGER if place in LARGE_LABS and "pausing_labs" in episodes else 1)


class Strain(Limits):
    @contextmanager
    def span(self, scene, label, **more):
        """The client drops a batch if too many are in flight, so only its counter knows how many were offered."""
        start, offered = time.time(), self.shared.offered.value
        yield
        self.record.note("span", scene=scene, label=label, start=start, offered=self.shared.offered.value - offered, **more)

    def measure(self, scene, label, seconds, **more):
        with self.span(scene, label, **more):
            time.sleep(seconds)

    def control(self, scene, share, seconds=8):
        self.load(share)
        time.sleep(3)
        self.measure(scene, "control", seconds)

    def tier(self, prefix):
        return [name for name in self.mesh.nodes if name.startswith(prefix)]

    def cpu_seconds(self, name):
        """Linux numbers a process's clock of CPU so."""
        return self.mesh.touch(name, lambda pid: time.clock_gettime(~pid << 3 | 2)) or 0

    # A tier that is short of CPU.

    def throttle(self, nodes, cores, until):
        """Stops each node whenever it has used its share, as a container's limit does."""
        allowed, stopped, last = {name: self.cpu_seconds(name) for name in nodes}, set(), time.time()
        while last < until:
            time.sleep(PERIOD)
            passed, last = time.time() - last, time.time()
            for name in nodes:
                used = self.cpu_seconds(name)
                allowed[name] = min(allowed[name] + passed * cores, used + SAVINGS * cores)
                if (used > allowed[name]) != (name in stopped):
                    stopped ^= {name}
                    self.mesh.signal(name, signal.SIGSTOP if name in stopped else signal.SIGCONT)
        for name in stopped:
            self.mesh.signal(name, signal.SIGCONT)

    def starve(self, scene, nodes):
        """All nodes of a tier get the CPU for a part of the mesh's limit, and are offered ever more. Their own limit is the most that they complete."""
        steps, settling, measured = (2, 4, 8, 16), 5, 5
        self.load(STARVED_AT)
        time.sleep(3)
        before = sum(map(self.cpu_seconds, nodes))
        self.measure(scene, "control", measured)
        cores = SLACK * (sum(map(self.cpu_seconds, nodes)) - before) / measured / len(nodes)
        with self.holding(nodes), self.fault("starved", nodes):
            self.spawn(self.throttle, nodes, cores, time.time() + len(steps) * (settling + measured))
            for times in steps:
                self.load(times * STARVED_AT)
                time.sleep(settling)
                self.measure(scene, f"{times} times", measured, times=times, cores=cores)
            self.join()

    def starved_gateways(self):
        self.starve("starved_gateways", self.gateways)

    def starved_leaves(self):
        self.starve("starved_leaves", self.tier("leaf"))

    def starved_regionals(self):
        self.starve("starved_regionals", self.tier("regional"))

    # Labs.

    def stalled_labs(self):
        """Two labs are stalled at any time, each for 8 s, unannounced and staggered."""
        labs = self.rng.sample(self.labs_of(1), len(self.labs_of(1)))
        self.control("stalled_labs", 0.1)
        with self.span("stalled_labs", "stalls", excused=labs):
            for lab in labs:
                self.spawn(self.strike, "pause", self.labs[lab], 8, self.own())
                time.sleep(4)
            self.join()

    def quick_restarts(self):
        """Lone nodes are killed and started again, with no other fault."""
        self.load(0.25)
        for lab in self.labs_of(1)[:3]:
            self.strike("kill", self.labs[lab], self.rng.choice([0.1, 1.5, 4]), self.own())
            time.sleep(BACK_WITHIN)
            self.measure("quick_restarts", lab, 2, restarted=lab)

    def pausing_labs(self):
        """At a third of the limit, the labs that do most of the work stop together for 250 ms every 3 s."""
        nodes = [name for place, nodes in enumerate(self.labs.values()) if place in LARGE_LABS for name in nodes]
        self.control("pausing_labs", 1 / 3)
        with self.holding(nodes), self.span("pausing_labs", "pauses"):
            self.flicker("stutter", nodes, 23, lambda: 0.25, lambda: 2.75)

    # Aggregators and the directory.

    def kills_under_load(self):
        """At 80% of the limit, the busiest leaf, the busiest regional and the leader are killed in turn. They stay down until 30 s have passed."""
        capacity.measure_again(self)
        self.control("kills_under_load", 0.8)
        victims = [max(self.tier(prefix), key=self.cpu_seconds) for prefix in ("leaf", "regional")] + [self.leader()]
        with self.span("kills_under_load", "kills"):
            for turn, name in enumerate(victims, 1):
                time.sleep(7.5)
                self.spawn(self.strike, "kill", [name], 31 - 7.5 * turn, self.own())
            time.sleep(7.5)
        self.join()
        self.await_health()

    def is_searched(self):
        ask = lambda url: call(url, "POST", "/v1/search", self.mesh.layout["tokens"][-1], data.batch_bytes([0], {}), timeout=3)
        return all(reply["status"] == 200 and reply["body"]["status"] == "complete" for reply in map(ask, self.mesh.layout["gateways"].values()))

    def orderly_shutdown(self):
        """The whole mesh gets SIGTERM, the replicas last, and a minority of those do not return. The rest go on by themselves.

        Then the same is done with a reboot, after which nothing proves their disks. `status` must name the command that helps."""
        rng, others = self.own(), [name for name in self.mesh.nodes if name not in self.replicas]
        self.load(0.25)
        for is_rebooted in (False, True):
            absent = rng.sample(self.replicas, self.minority)
            witnesses = [self.mesh.witness(name) for name in self.replicas]
            with self.holding(self.mesh.nodes), self.fault("shutdown", self.replicas, restarts=True):
                with self.down(others, "term"):
                    for name in self.replicas:
                        self.mesh.signal(name, signal.SIGTERM)
                    self.expect(self.wait(30, lambda: not any(map(self.mesh.is_alive, self.replicas))), "OPS-2", "a replica had not ended 30 s after SIGTERM")
                    for witness in witnesses * is_rebooted:
                        witness.unlink(missing_ok=True)
                    for name in set(self.replicas) - set(absent):
                        self.mesh.start(name)
                if is_rebooted:
                    self.expect(not self.wait(8, self.is_searched), "LIV-4", f"the directory went on without {absent}, with no proof of its disks")
                    named = re.search(r"`spectramesh (admin recover [^`]*)`", said := self.mesh.command("status").stdout)
                    self.expect(named, "OPS-1", f"`status` names no command that helps: {said}")
                else:
                    self.expect(self.wait(20, self.is_searched), "LIV-4", f"no complete answer for 20 s after a shutdown from which {absent} did not return")
                    self.expect(self.wait(15, lambda: self.has_receipt(self.labs_of(1)[0], rng)), "LIV-4", f"no receipt after a shutdown without {absent}")
                for name in absent:
                    self.mesh.start(name)
            self.await_health()
            time.sleep(3)

    def honest_health(self):
        """A replica that serves nobody must not be called well: when it has no majority, and when it has restarted and no keeper runs."""
        rng, keepers = self.own(), self.gateways + self.aggregators
        says_ok = lambda names: self.wait(5, lambda: any(self.mesh.health(name)["status"] == 200 for name in names))
        self.load(0.25)
        left = [self.leader()]
        gone = [name for name in self.replicas if name not in left]
        with self.holding(gone), self.paused(gone):
            time.sleep(NOTICED_WITHIN)
            self.expect(not says_ok(left), "OPS-1", f"{left} said `ok` with no majority")
        self.await_health()
        with self.holding(keepers), self.down(keepers):
            self.strike("kill", self.replicas, 0.1, rng)
            self.expect(not says_ok(self.replicas), "OPS-1", "a restarted replica said `ok` before any keeper had reached it")
            reasons = [str(self.mesh.health(name)["body"]) for name in self.replicas]
            self.expect(all("--without-keepers" in reason for reason in reasons), "OPS-1", f"the replicas do not say what they wait for: {reasons}")
        self.await_health()
