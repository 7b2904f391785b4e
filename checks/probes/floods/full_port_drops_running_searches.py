"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright." TIM-2: "a running gateway is never silent, and never
drops the connection".

3,000 researchers each keep three connections, as a client with a pool does, and so the gateway's port of 8,192 is full of idle ones. One more researcher
runs a whole run on eight connections, which are all at work. Each newcomer makes the gateway reset a connection of that researcher, in the middle of a search,
although thousands of others are idle. With `control` the researchers keep two connections each."""
import json
import resource
import sys
import threading
import time
from collections import Counter
from contextlib import suppress

from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import need
from checks.harness.wire import connect, exchange, is_whole, message

RESEARCHERS, EACH, NEWCOMERS_PER_S = 3000, 2 if "control" in sys.argv else 3, 400

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
need("20,000 files may be open", resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 20_000)
with staged("--labs", 16, "--spectra-per-lab", 5000, "--researchers", RESEARCHERS + 1, "--wan", "global") as mesh:
    url, kept, seen, is_over = mesh.layout["gateways"][0], [], Counter(), threading.Event()
    small, batch = (json.dumps({"spectra": noise(count)}).encode() for count in (1, 20))

    def whole_run():
        while not is_over.is_set():
            outcome = exchange(url, message("POST", "/v1/search", mesh.token(RESEARCHERS), batch), 5, time.time)
            seen[outcome["status"] or outcome.get("error", "closed")] += 1
            time.sleep(0 if outcome["status"] == 200 else 0.1)

    threads = [threading.Thread(target=whole_run) for _ in range(8)]
    for thread in threads:
        thread.start()
    began = time.monotonic()
    for nth in range(RESEARCHERS * EACH):
        time.sleep(max(0, began + nth / NEWCOMERS_PER_S - time.monotonic()))
        kept.append(link := connect(url, 5))
        link.sendall(message("POST", "/v1/search", mesh.token(nth % RESEARCHERS), small))
        if nth >= 2 * NEWCOMERS_PER_S:
            reply = bytearray()
            with suppress(OSError):
                while not is_whole(reply) and (data := kept[nth - 2 * NEWCOMERS_PER_S].recv(1 << 16)):
                    reply += data
    is_over.set()
    for thread in threads:
        thread.join()
    print(f"beside {len(kept)} connections of others, opened in {time.monotonic() - began:.0f} s, the run's batches got {dict(seen)}")
dropped = sum(count for status, count in seen.items() if isinstance(status, str))
need("batches are answered", dropped or seen[200] > 50)
sys.exit(dropped > 0)
