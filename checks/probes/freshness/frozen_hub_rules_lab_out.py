"""promises.md: a query that starts 10 s after a deposit includes it, "whatever clocks do". The gateway, the aggregators and the whole directory share a machine,
which is frozen for 14 s, clocks too, just after a lab has acknowledged a deposit. A query is sent 13 s later, and waits for it to wake.
The machine gets a boot id of its own in a mount namespace. Needs `cc` and `unshare`."""
import os, signal, sys, time, uuid
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, entry
from checks.harness.verdict import until

DEPOSITS = {"LVNELTEFAK": 582.3190, "PEPTIDEWWK": 650.8141, "DLGEEHFK": 487.7325, "LGEYGFQNALIVR": 740.4014}


def freeze(*machines):
    """Each machine is given as the roles that it runs."""
    with staged("--labs", 1) as mesh, ThreadPoolExecutor() as clients:
        hub = [node for roles in machines for role in roles for node in mesh.nodes(role)]
        boot_ids = {role: mesh.folder / f"boot_id-{roles[0]}" for roles in machines for role in roles}
        for file in boot_ids.values():
            file.write_text(str(uuid.uuid4()))
        for node in hub:  # None may meet another under its old boot id.
            mesh.kill(node)
        for node in hub:
            node["argv"] = ["unshare", "-rm", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_ids[node["role"]], *node["argv"]]
            _, shift_clocks = with_shiftable_clocks(mesh, node["name"])
        until("a deposit is taken", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
        # The gateway reads the directory twice a second, so it may be in time for one deposit, but hardly for four.
        for freezes, (peptide, precursor) in enumerate(DEPOSITS.items(), 1):
            def search():
                spectrum = {"precursor_mz": precursor, "charge": 2, **PEAKS}
                return mesh.search([spectrum], deadline_ms=5000)
            until("the mesh answers", lambda: mesh.ask("AEFVEVTK")[0])
            time.sleep(3)
            until("the next deposit is taken", lambda: mesh.deposit(0, entry(peptide, precursor)) == 201)
            for node in reversed(hub):
                os.kill(node["pid"], signal.SIGSTOP)
            wakes_at = time.monotonic() + 14
            time.sleep(13)
            searches = [clients.submit(search) for _ in range(3)]
            shift_clocks(-14 * freezes, -14 * freezes)
            time.sleep(max(0, wakes_at - time.monotonic()))
            for node in hub:
                os.kill(node["pid"], signal.SIGCONT)
            answers = [answer for status, answer in (search.result() for search in searches) if status == 200]
            stale = [answer for answer in answers if "lab-0000" in answer["coverage"]["covered"] and not answer["results"][0]["hits"]]
            print(f"freeze {freezes}: {len(stale)} of {len(answers)} answers cover the lab and lack the deposit", *[answer["coverage"] for answer in (stale or answers)[:1]], flush=True)
            if stale:
                until("the deposit is found in the end", lambda: (reply := search())[0] == 200 and reply[1]["results"][0]["hits"])
                return "an answer covers the lab, and lacks a deposit that is 13 s old"


if __name__ == "__main__":
    sys.exit(freeze(("directory", "aggregator", "gateway")))
