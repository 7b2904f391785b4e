"""checks/promises/promises.md, OPS-2: "SIGTERM stops a node cleanly: a gateway finishes its requests". TIM-2: a batch is answered "or refused outright".
A search with a deadline of 60 s needs some seconds, because its hits come over a lab's thin link. Its gateway gets SIGTERM half a second into it.
An answer or a refusal will do. The control is the same batch without the signal."""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import unstaged, until

with staged("--labs", 1, "--spectra-per-lab", 20000, "--network-faults") as mesh:
    until("a batch is complete", lambda: (mesh.search(noise(1))[1] or {}).get("status") == "complete")
    set_faults(mesh, slow_links(mesh.nodes("lab")[:1], 0.5))
    time.sleep(1)
    spectra = [{**each, "mz": each["mz"][:8], "intensity": each["intensity"][:8]} for each in noise(80)]

    def search():
        began = time.monotonic()
        status, answer = mesh.search(spectra, k=100, precursor_da=50, fragment_da=1, deadline_ms=60000)
        return status, (answer or {}).get("status"), round(time.monotonic() - began, 2)

    print("without the signal:", control := search())
    if control[:2] != (200, "complete") or control[2] < 3:
        unstaged("the batch must be complete, and take over 3 s")
    time.sleep(2)
    with ThreadPoolExecutor(1) as pool:
        pending = pool.submit(search)
        time.sleep(0.5)
        os.kill(mesh.nodes("gateway")[0]["pid"], signal.SIGTERM)
    print("with SIGTERM at 0.5 s (status 0 is no reply):", outcome := pending.result())
    sys.exit(outcome[0] not in (200, 429, 503) or outcome[1] is None)
