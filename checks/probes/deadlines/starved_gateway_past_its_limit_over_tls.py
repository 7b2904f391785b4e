"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright", and a full gateway refuses "at once".

A gateway speaks TLS, has one core, and stands still for 65% of the time, in spells of 4 to 26 ms as on a crowded host. With `long-spells` they last 65 ms,
as under a container's limit. One lab stalls now and then, so that many batches run to their cut-off. Researchers open a connection whenever they have no
idle one. The limit is the highest rate at which 99% are answered. At twice and five times that, by the kernel's stamps, no answer may be late and no batch
go without a reply, and a tenth of the limit must still be answered. Each load begins without a connection. From its third second on, or with
`from-the-start` from its first, 99% of the refusals must come within 250 ms. With `control` the load is half of the limit."""
import json
import multiprocessing
import os
import random
import signal
import sys
import time
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import configure_tls, paused, until_healthy, url
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need
from checks.harness.wire import TimedLink, is_whole, message

STARVED, SECONDS, SETTLED, RESEARCHERS = 0.65, 8, 2, 500
own, others, *senders = sorted(os.sched_getaffinity(0))
body, fork = json.dumps({"spectra": queries(100, peak_count=300)}).encode(), multiprocessing.get_context("fork")


def starve(pid, is_over):
    while not is_over.value:
        spell = 0.065 if "long-spells" in sys.argv else random.uniform(0.004, 0.026)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(spell)
        os.kill(pid, signal.SIGCONT)
        time.sleep(spell * (1 - STARVED) / STARVED)


def stall(lab, is_over):
    while not is_over.value:
        time.sleep(1.5)
        with paused(lab):
            time.sleep(1.2)


def ask(idle, due):
    """When it was due, its status, and the time from its first bytes to the reply's last. The gateway's part of a handshake counts."""
    try:
        try:
            link, held = idle.pop(), 0.0
        except IndexError:
            held = (link := TimedLink(url(gateway), 5)).held
        request, reply = message("POST", "/v1/search", mesh.token(random.randrange(RESEARCHERS)), body), bytearray()
        link.send(request[:1 << 14])
        first = time.time()
        link.send(request[1 << 14:])
        while not is_whole(reply) and (data := link.receive()) is not None:
            reply += data
    except OSError:
        return due, None, 0.0
    link.close() if b"connection: close" in reply[:300] else idle.append(link)
    return due, int(reply[9:12]) if is_whole(reply) else None, link.came - first + held


def offer(rate):
    random.seed()
    idle, began, due, asked = deque(), time.time(), 0.0, []
    with ThreadPoolExecutor(1000) as threads:
        while (due := due + random.expovariate(rate)) < SECONDS and time.time() < began + SECONDS:
            time.sleep(max(0, began + due - time.time()))
            asked.append(threads.submit(ask, idle, due))
    return [each.result() for each in asked]


def play(rate):
    """The answers a second, the share that got none, and whether the replies were in time."""
    with fork.Pool(len(senders)) as pool:
        outcomes = [each for part in pool.map(offer, [rate / len(senders)] * len(senders)) for each in part]
    need("the load is offered", len(outcomes) > 0.8 * rate * SECONDS)
    late, silent = sum(status == 200 and took > 1 for _, status, took in outcomes), sum(status is None for _, status, _ in outcomes)
    refusals = sorted(took for due, status, took in outcomes if status not in (200, None) and (due > SETTLED or "from-the-start" in sys.argv))
    p99, later = refusals[len(refusals) * 99 // 100] if len(refusals) >= 100 else 0, Counter(status for due, status, _ in outcomes if due > SETTLED)
    answered, near = later[200] / (SECONDS - SETTLED), sum(status == 200 and took > 0.6 for _, status, took in outcomes)
    print(f"{rate:.0f} a second: {answered:.0f} answered a second, {near} answers after 0.6 s, {late} late, {silent} without a reply, "
          f"{len(refusals)} refusals with p99 {1000 * p99:.0f} ms, of which {sum(took > 1 for took in refusals)} after the deadline", flush=True)
    return answered, 1 - later[200] / later.total(), not late and not silent and p99 <= 0.25


os.sched_setaffinity(0, [others])
with staged("--labs", 3, "--researchers", RESEARCHERS) as mesh:
    fill(mesh, 3)
    gateway, is_over = mesh.nodes("gateway")[0], multiprocessing.RawValue("b")
    stop(mesh, gateway)
    configure_tls(gateway)
    start(mesh, gateway, before=lambda: os.sched_setaffinity(0, [own]))
    until_healthy(gateway)
    faults = [fork.Process(target=fault, args=(victim, is_over), daemon=True) for fault, victim in [(starve, gateway["pid"]), (stall, mesh.node("lab-0000"))]]
    for fault in faults:
        fault.start()
    os.sched_setaffinity(0, senders)
    try:
        limit = 60
        while play(limit * 1.3)[1] <= 0.01:
            limit *= 1.3
        past = [play(multiple * limit) for multiple in ([0.5] if "control" in sys.argv else [2, 5])]
    finally:
        is_over.value = True
        for fault in faults:
            fault.join()
sys.exit(not all(is_in_time and answered > limit / 10 for answered, _, is_in_time in past))
