"""Episodes of faults that are mostly drawn at random. Each is followed by a calm, in which everything is owed again."""
import os
import signal
import subprocess
import sys
import time

from .faults import DISK_STEPS, PLAIN, Faults

CALM = 9
SPINNER = "import os, sys\nos.sched_setaffinity(0, [int(sys.argv[1])])\nwhile os.getppid() == int(sys.argv[2]): pass"


class Episodes(Faults):
    def storm(self):
        self.streams(25, self.a_lab(), self.a_lab(), self.a_lab(), self.a_lab(), self.a_replica(), self.a_gateway(), self.an_aggregator())

    def labs_only(self):
        labs = list(self.labs)
        self.streams(20, *[self.a_lab(among=self.rng.sample(labs, 1)) for _ in range(4)], self.a_lab())

    def bad_disks(self):
        """Steps on the disks are slow, fail, or are a node's last. The directory may go back meanwhile."""
        groups = self.rng.sample(list(self.labs.values()), min(6, len(self.labs)))
        self.streams(18, *[lambda rng, nodes=nodes: (rng.choice(DISK_STEPS), rng.sample(nodes, rng.randint(1, len(nodes)))) for nodes in groups],
                     lambda rng: (rng.choice(DISK_STEPS), [rng.choice(self.replicas)]))
        if self.rng.random() < 0.5:
            self.go_back(self.own(), 8)

    def back_up_directory(self, rng):
        self.old_directory = self.mesh.folder / "backup"
        self.copy(self.mesh.nodes[rng.choice(self.replicas)]["data_dir"], self.old_directory)
        return self.old_directory

    def go_back(self, rng, seconds):
        backup = self.back_up_directory(rng)
        time.sleep(rng.uniform(1, seconds))
        self.restore_directory(backup, rng)

    def gateways_only(self):
        """Gateways are stopped and restarted with batches under way, some of which wait for a slow lab."""
        self.spawn(self.strike, "throttle", self.labs[self.rng.choice(list(self.labs))], 18, self.own())
        self.streams(18, self.a_gateway(), lambda rng: (rng.choice(["term", "term", "pause", "stutter"]), [rng.choice(self.gateways)]))

    def one_of_each(self):
        """One aggregator, a minority of the replicas, and one node of each replicated lab. No answer may lack a lab for that."""
        victims = [self.rng.choice(self.aggregators), *self.rng.sample(self.replicas, self.minority)] + [self.rng.choice(nodes) for nodes in self.labs.values() if len(nodes) > 1 and self.rng.random() < 0.5]
        self.streams(16, *[lambda rng, victim=victim: (rng.choice(PLAIN), [victim]) for victim in victims])

    def outage(self):
        """The directory is gone for longer than a view lasts, or only the gateways cannot reach it."""
        kind = self.rng.choice(["kill", "pause", "cut", "blind"])
        self.spawn(self.strike, kind, self.gateways if kind == "blind" else self.a_majority(self.rng), 20, self.own())
        self.streams(20, self.a_lab(among=self.rng.sample(list(self.labs), 4)), self.a_lab(among=self.rng.sample(list(self.labs), 2)), *[self.an_aggregator(1)] * self.rng.randint(0, 1))

    def split(self):
        """The network falls into two parts, each with a gateway, a path and some nodes of most labs. Nodes restart on both sides."""
        rng = self.own()
        kinds = ["kill", "pause", "crash_loop", "crash_at_a_step"]
        if rng.random() < 0.5:  # One side does not hear that the directory goes back.
            self.spawn(self.go_back, self.own(), 12)
        else:
            kinds += ["old", "snapshot"]
        for hold in rng.choice([[22], [12, 12], [3, 2, 5, 11]]):
            side = [rng.choice(self.gateways), *rng.sample(self.replicas, rng.randint(0, self.minority)), *[name for nodes in self.labs.values() for name in rng.sample(nodes, rng.choice([0, 1, 1, len(nodes) - 1]))]]
            twin = rng.choice("01")
            side += [name for name in self.aggregators if name.endswith(twin)]
            rest = [name for name in self.mesh.nodes if name not in side]
            with self.cut("split", side, [(side, rest), (rest, side)]):
                self.streams(hold - 2, *[lambda rng: (rng.choice(kinds), [rng.choice(self.mesh.named("lab"))])] * 2)
                time.sleep(hold)

    def restore(self):
        """The directory goes back, with deposits and withdrawals in flight, and labs fail around that. No lab's disk is spoilt meanwhile."""
        rng, backup = self.own(), self.mesh.folder / "backup"
        if not self.old_directory or rng.random() < 0.7:
            self.back_up_directory(rng)
        labs = rng.sample(list(self.labs), 2)
        resend = [again for lab in labs if (again := self.retire(lab, rng)())]
        time.sleep(3)
        self.streams(16, self.a_lab(False), self.a_lab(False), self.a_lab(False), self.a_lab(False), *[self.a_gateway(False), self.an_aggregator()] * rng.randint(0, 1))
        time.sleep(rng.uniform(2, 6))
        self.restore_directory(backup, rng)
        time.sleep(rng.uniform(0.2, 2.5))
        if rng.random() < 0.5:  # Again, while the labs are putting their records back.
            self.restore_directory(backup, rng) if rng.random() < 0.6 else self.strike("crash_loop", self.replicas, 0, rng)
        for again in resend * 3:
            again()
        self.join()
        self.await_health()

    def lost_reply(self):
        """Labs stop hearing the directory amid deposits. It then dies or goes back, and the waiting replies are destroyed."""
        rng = self.own()
        nodes = [name for lab in rng.sample(list(self.labs), 6) for name in self.labs[lab]]
        backup = self.back_up_directory(rng)
        time.sleep(1)
        with self.cut("deaf", nodes, [(rng.choice([self.replicas, self.replicas + self.aggregators]), nodes)]):
            time.sleep(rng.choice([1, 2.5]))
            if rng.random() < 0.5:
                self.spawn(self.restore_directory, backup, rng)
            else:
                self.spawn(self.strike, "kill", self.a_majority(rng), 16, rng)
            time.sleep(0.1)
            self.strike(rng.choice(["reset", "reset", "kill"]), nodes, 0.1, rng)

    def retired_again(self):
        """A deposit is retired while its lab is down or deaf, and the file is sent again as the lab comes back."""
        def play(lab, rng):
            retire = self.retire(lab, rng)
            self.spawn(self.strike, rng.choice(["kill", "pause", "blind", "deaf"]), self.labs[lab], 3, rng)
            time.sleep(0.8)
            if again := retire():
                for _ in range(12):
                    again()
                    time.sleep(0.25)
        for lab in self.rng.sample(list(self.labs), 4):
            self.spawn(play, lab, self.own())
        lab = self.rng.choice(list(self.labs))
        for order in ("suspend-lab", "reinstate-lab"):
            began = time.time()
            self.record.note("suspension", order=order, lab=lab, began=began, done=self.mesh.command("admin", order, lab).returncode in (0, 3), got=time.time())
            time.sleep(12 if order == "suspend-lab" else 3)
        self.old_directory = None  # An older backup would need these commands again.

    def mass_pause(self):
        labs = self.rng.sample(list(self.labs), round(len(self.labs) * self.rng.choice([0.25, 0.6, 0.92, 1])))
        self.strike("pause", [name for lab in labs for name in self.labs[lab]], 10, self.own())

    def slow_then_paused(self):
        """Costly searches go on while labs are paused, one of them after it was slow."""
        slow, stopped = self.rng.sample(list(self.labs), 2)
        self.strike("slow_then_pause", self.labs[slow], 10, self.own())
        self.strike("pause", self.labs[stopped], 6, self.own())

    def hurried_gateway(self):
        """Short deadlines and large answers, at a gateway that keeps being stopped, and then is starved."""
        rng, gateway = self.own(), self.rng.choice(self.gateways)
        self.load(0.3, hurried=500, large=2, target=self.gateways.index(gateway))
        with self.holding([gateway]):
            self.flicker("stutter", [gateway], 10, lambda: 0.04, lambda: rng.uniform(0.01, 0.06))
            self.load(0.3, hurried=150, large=1.5, target=self.gateways.index(gateway))
            with self.fault("starved", [gateway]):
                core = self.mesh.cores[-1]
                loops = [subprocess.Popen([sys.executable, "-c", SPINNER, str(core), str(os.getpid())], start_new_session=True) for _ in range(rng.choice([2, 6]))]
                for cores, seconds in (([core], 8), (self.mesh.cores, 0)):
                    self.mesh.pin(gateway, cores)
                    time.sleep(seconds)
                for loop in loops:
                    loop.kill()
                    loop.wait()

    def surge(self):
        self.load(2.5, large=3)
        self.streams(10, self.a_lab(), self.an_aggregator(1))

    def blackout(self):
        """Every node dies at once, and they come back in any order."""
        rng, names = self.own(), list(self.mesh.nodes)
        with self.holding(names), self.fault("blackout", names, restarts=True):
            for name in names:
                self.mesh.signal(name, signal.SIGKILL)
            for name in rng.sample(names, len(names)):
                self.mesh.kill(name)
                self.mesh.start(name)
                time.sleep(rng.choice([0, 0.02, 0.2]))

    def no_fault(self):
        """A control. What fails here is owed to the load, the machine or the check."""
        with self.fault("none", []):
            time.sleep(30)

    def play(self, episode, share):
        began = time.time()
        self.load(share)
        getattr(self, episode)()
        self.join()
        ended = time.time()
        self.load(share)
        time.sleep(CALM)
        with self.holding(self.mesh.nodes):
            self.record.note("episode", name=episode, share=share, start=began, end=ended)
        print(f"{episode} at {share:.0%} of the limit, {ended - began:.0f} s", flush=True)


DRAWN = ["storm", "storm", "storm", "labs_only", "labs_only", "one_of_each", "outage", "outage", "restore", "restore", "lost_reply", "split", "split", "bad_disks", "bad_disks", "gateways_only",
         "retired_again", "mass_pause", "slow_then_paused", "hurried_gateway", "surge", "blackout"]
