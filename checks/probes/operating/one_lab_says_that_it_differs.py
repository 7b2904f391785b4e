"""privacy.md: a malicious lab can invent hits, or "stall, which makes answers `partial`". But a lab that has retired many deposits need only refuse
its requests. If it says that it is ahead, the gateway sorts its whole list for every batch, while all others wait for the view. If it says that it is
behind, the gateway sends it the whole list every second, over the links that all batches share."""
import os, random, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.member import credentials, keys_of, number, take_number
from checks.harness.nodes import leader_of, setting
from checks.harness.own_lab import OwnLab
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import until
from checks.probes.kits.long_service import AsLab, record, together

RETIRED, SEARCHES, BEHIND, AHEAD = 150_000, 400, b"\x02\x04", b"\x02\x07"


class RefusingLab(OwnLab):
    """Gives `outcome` to every request, with `tail` after the reply's counts and ceilings."""
    outcome, tail, longest = b"\x02\x03", b"", 0

    def read(self, frame):
        self.longest = max(self.longest, len(frame.data))
        super().read(frame)

    def read_request(self, frame):
        super().read_request(frame)
        due, reply = self.replies.pop()
        ordinal_ends = take_number(reply, take_number(reply, 1)[1] + 1)[1]
        tail = self.tail if self.may_name_its_state else self.tail and bytes(2)
        self.replies.append((due, reply[:ordinal_ends] + self.outcome + bytes(3) + tail))


def cpu_ms(node):
    return sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{node['pid']}/task").iterdir()) / 1e6


with staged("--labs", 4, "--spectra-per-lab", 1000) as mesh:
    node, gateway = mesh.nodes("lab")[3], mesh.nodes("gateway")[0]
    mesh.kill(node)
    lab, numbers = [AsLab(node, leader_of(mesh.nodes("directory"), timeout=5))], random.Random(1).sample(range(2, RETIRED + 2), RETIRED)
    record(lab, 2, RETIRED + 1, name=0)
    for start in range(0, RETIRED, 2048):
        together(lab, retired=numbers[start:start + 2048])
    links = [RefusingLab(leaf, credentials(keys_of(mesh, node)), 3) for leaf in setting(node, "leaves")]
    search = lambda _=None: mesh.search(noise(20))[1] or {}
    reason = lambda answer: answer.get("coverage", {}).get("missing", {}).get("lab-0003")
    time.sleep(3)

    def cost(why, outcome, tail=b""):
        """The gateway's milliseconds for a search, and the longest frame that the lab is sent."""
        for link in links:
            link.outcome, link.tail, link.longest = outcome, tail, 0
        until(f"the lab is {why}", lambda: reason(search()) == why)
        before = cpu_ms(gateway)
        with ThreadPoolExecutor(4) as pool:
            reasons = list(pool.map(lambda _: time.sleep(0.03) or reason(search()), range(SEARCHES)))
        found = (cpu_ms(gateway) - before) / SEARCHES, max(link.longest for link in links)
        print(f"{why} for {reasons.count(why)} of {SEARCHES} searches: {found[0]:.1f} ms each, and frames of up to {found[1]} bytes")
        return found

    usual_ms = cost("overloaded", b"\x02\x03")[0]
    state = b"\x01\x03" + number(1) + bytes(8) + b"\x01" + number(numbers[0]) + bytes(3)
    ahead_ms = cost("unproven", AHEAD, state)[0]
    behind_bytes = cost("behind", BEHIND)[1]
    # A lab may name its state only in a batch that has no read of the directory.
    try:
        for replica in mesh.nodes("directory"):
            os.kill(replica["pid"], signal.SIGSTOP)
        until("the lab may name its state", lambda: search() and any(getattr(link, "may_name_its_state", False) for link in links))
        unread_ms, naming_ms = cost("overloaded", b"\x02\x03")[0], cost("unproven", AHEAD, state)[0]
    finally:
        for replica in mesh.nodes("directory"):
            os.kill(replica["pid"], signal.SIGCONT)
sys.exit(ahead_ms > 2 * usual_ms + 1 or behind_bytes > 100_000 or naming_ms > 2 * unread_ms + 1)
