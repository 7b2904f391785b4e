"""Episodes in which something runs out, a lab's memory or a token's time, and the rules for both."""
import resource
import time

from . import data
from .history import FRESH
from .old_records import OldRecords
from .wire import call

LIMITED = ["full_memory", "expiry"]
DAY = 86400


class Limits(OldRecords):
    def limit_memory(self, name, size):
        """As `ulimit -m` does. The kernel ignores it, so the node alone must obey."""
        self.mesh.touch(name, lambda pid: resource.prlimit(pid, resource.RLIMIT_RSS, (size, resource.RLIM_INFINITY)))

    def full_memory(self):
        """A lab of each size has no free memory, as if another program had taken it. Searches are owed throughout."""
        nodes = [name for count in (1, 2, 3) for name in self.labs[self.rng.choice(self.labs_of(count))]]
        with self.holding(nodes), self.fault("full_memory", nodes) as entry:
            for name in nodes:
                self.limit_memory(name, 1 << 20)
            since = time.time()
            time.sleep(12)
            entry["firm"] = (since, time.time())
            for name in nodes:
                self.limit_memory(name, resource.RLIM_INFINITY)

    def expiry(self):
        """A token's time is over by one gateway's clock. That gateway is cut off and loses its disk, and the directory forgets a revoked researcher."""
        rng, gateway = self.own(), self.rng.choice(self.gateways)
        visitor, forgotten = (f"visitor-{next(self.intruders.serials)}" for _ in range(2))
        token = self.mesh.command("admin", "add-researcher", visitor, "--expires", "1").stdout.strip()

        def search():
            status = call(self.mesh.layout["gateways"][gateway], "POST", "/v1/search", token, data.batch_bytes([0], {}), timeout=3)["status"]
            return {200: True, 401: False}.get(status), 0.2
        self.intruders.keep_trying(visitor, gateway, search).wait(15)
        backup = self.back_up_directory(rng)
        for order in ("add-researcher", "revoke-researcher"):
            if (done := self.mesh.command("admin", order, forgotten)).returncode != 3:
                done.check_returncode()
        with self.fault("clock", [gateway], expired=visitor) as entry:
            self.mesh.shift_clocks(gateway, wall=DAY + 60)
            since = time.time()
            self.strike("blind", [gateway], 9, rng)
            self.spoil("empty", gateway, 0.5, rng)
            self.restore_directory(backup, rng)
            self.until_well(self.replicas)
            time.sleep(FRESH)
            entry["firm"] = (since, time.time())
            self.mesh.shift_clocks(gateway, wall=-DAY - 60)
        again = self.mesh.command("admin", "add-researcher", forgotten)
        self.record.note("old_name", name=forgotten, was_given=again.returncode == 0, said=again.stderr)


def sent_to_full_labs(h):
    for fault in h.of("fault"):
        if fault["kind"] == "full_memory":
            start, end = fault["firm"]
            yield from (each for each in h.of("deposit") if each["node"] in fault["nodes"] and start < h.first_sent[each["name"]] and each["got"] < end)


def trials_after_expiry(h):
    for fault in h.of("fault"):
        if "expired" in fault:
            start, end = fault["firm"]
            yield from (trial for trial in h.of("trial") if trial["key"] == fault["expired"] and start < trial["began"] and trial["at"] < end)


def kept(h):
    for each in sent_to_full_labs(h):
        if each["status"] in (200, 201):
            yield "MEM-1", "a lab whose memory is full took a new deposit", each["got"], f"{each['name']} at {each['node']}"
    for trial in trials_after_expiry(h):
        if trial["worked"]:
            yield "RES-1", "an expired token worked", trial["at"], f"{trial['key']} at {trial['node']}"
    for each in h.of("old_name"):
        if each["was_given"]:
            yield "RES-3", "a revoked researcher's name was given again", each["at"], each["name"]


def gaps(h):
    played = {each["name"] for each in h.of("episode")}
    if "full_memory" in played and not any(each["status"] == 503 and "memory" in str(each["body"]) for each in sent_to_full_labs(h)):
        yield "no deposit was refused for want of memory"
    if "expiry" in played and not any(trials_after_expiry(h)):
        yield "no token was tried after it had expired"
    yield from (f"an old name was refused for another reason: {each['said']}" for each in h.of("old_name")
                if not each["was_given"] and "--replace" not in each["said"])
