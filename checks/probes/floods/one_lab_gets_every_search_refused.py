"""privacy.md: a malicious lab can invent hits, or "stall, which makes answers `partial`"; promises.md: "nobody is refused" for a few slow labs.
But one lab decides how long a gateway needs after its cut-off: every answer carries the lab's whole list of retired deposits, and /v1/identify
parses the lab's peptides, a millisecond each. So everybody's requests are refused with 503, and no refusal names the lab."""
import json, os, time

from checks.harness.client import call
from checks.harness.member import DIRECTORY, Link, credentials, keys_of, new_deposit, replicas_of, restore
from checks.harness.nodes import setting
from checks.harness.own_lab import OwnLab, perfect_hit
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import judge, until

FLAGS = "--labs", 12, "--spectra-per-lab", 1000


def take_over_a_lab(mesh):
    node = mesh.nodes("lab")[3]
    key = credentials(keys_of(mesh, node))
    mesh.kill(node)
    links = [OwnLab(leaf, key, 3) for leaf in setting(node, "leaves")]
    until("the lab is covered", lambda: (mesh.search(noise(200))[1] or {}).get("status") == "complete")
    return key, links


def failures(ask):
    return sum(time.sleep(0.3) or ask()[0] != 200 for _ in range(10))


def by_its_retired_deposits():
    with staged(*FLAGS) as mesh:
        key, links = take_over_a_lab(mesh)
        for link in links:
            link.is_late = True
        search = lambda: mesh.search(noise(1), deadline_ms=300)
        until("a lab that replies just in time has nobody refused", lambda: failures(search) <= 1, 15)
        directory, last, give_up = Link(replicas_of(mesh)[0], key, DIRECTORY, timeout=20), 1, time.monotonic() + 40
        while last < 600_000 and time.monotonic() < give_up and directory.call(restore(last + 1, [new_deposit(os.urandom(32)) for _ in range(128)]))[0]:
            last += 128
        for first in range(2, last, 2048):
            directory.call(restore(1, retired=range(first, min(first + 2048, last)), published=last))
        time.sleep(3)
        count, size = failures(search), len(json.dumps(mesh.search(noise(1), deadline_ms=3000)[1], separators=",:"))
        return count > 2 and f"the answer for one spectrum takes {size / 1e6:.1f} MB, and {count} of 10 searches with 300 ms were refused"


def by_its_peptides():
    with staged(*FLAGS) as mesh:
        links = take_over_a_lab(mesh)[1]
        identify = lambda: call(mesh.layout["gateways"][0] + "/v1/identify", mesh.token(0), json.dumps({"spectra": noise(100)}).encode())

        def failures_with(tag):
            for link in links:
                link.hits_for = lambda spectra, ordinal: b"".join(perfect_hit(one, ordinal, n, b"A" * (n + 1) + tag) for one in spectra for n in range(10))
            return failures(identify)

        until("equally long, plain peptides have nobody refused", lambda: failures_with(b"A" * 1001) <= 1, 15)
        count = failures_with(b"[" + b"|".join([b".111"] * 200) + b"]")
        return count > 2 and f"{count} of 10 identifications were refused"


judge(by_its_retired_deposits, by_its_peptides)
