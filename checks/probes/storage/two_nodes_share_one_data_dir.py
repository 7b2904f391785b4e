"""deposits.md: in a lab of several nodes a receipt means two disks. promises.md: "damage to the index's files never reaches an answer".
Nothing locks `data_dir`, so two nodes of a lab run on one folder (a copied node.toml), are healthy, and give receipts for one copy. That alone fails this probe.
They also give their index files the same names, and a segment does not say whose it is, so after a restart `complete` answers can be wrong; the probe looks for one for a minute.
Give `control` as an argument to leave each node its own folder."""
import random, sys, threading, time

from checks.harness.nodes import health, replace_in_config
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import PEAKS, entry, peptide_entry
from checks.harness.users import at_node
from checks.harness.verdict import within

def rounds(mesh, first, second):
    """Deposits at both nodes, stops both, and asks the first alone. Returns (receipts, what is wrong)."""
    receipts = {}
    def deposit(node, nth, body):
        time.sleep(rng.random() * 0.1)
        status, receipt = at_node(mesh, node, "/v1/deposits?name=run.mgf", body)
        if status == 201:
            receipts[nth] = receipt["deposit"]
    for turn in range(5):
        start(mesh, second)
        if not within(10, lambda: health(second)[0] == 200):  # To refuse to start would be right.
            break
        body = lambda nth: peptide_entry(nth)[2] + b"".join(entry("SAMPLERK", 466 + n / 1e5) for n in range(rng.choice([0, 0, 5000, 35_000])))
        threads = [threading.Thread(target=deposit, args=(rng.choice((first, second)), nth, body(nth))) for nth in range(4 * turn, 4 * turn + 4)]
        [thread.start() for thread in threads]
        time.sleep(rng.uniform(0.05, 0.3) if turn else 2)
        stop(mesh, first, second)
        [thread.join() for thread in threads]
        start(mesh, first)
        spectra = [{"precursor_mz": peptide_entry(nth)[1], "charge": 2, **PEAKS} for nth in receipts]
        is_whole = lambda reply: reply[0] == 200 and reply[1]["coverage"]["covered"].get("lab-0000", 0) >= max(receipts.values())
        if receipts and (reply := within(5, lambda: is_whole(reply := mesh.search(spectra, distinct="spectrum")) and reply)):
            for (nth, number), result in zip(receipts.items(), reply[1]["results"]):
                if (found := [hit["deposit"] for hit in result["hits"] if hit["peptide"] == peptide_entry(nth)[0]]) != [number]:
                    return receipts, f"a {reply[1]['status']} answer with {reply[1]['coverage']} has deposit {number}'s spectrum in the deposits {found}"
    return receipts, None

rng, end = random.Random(2), time.monotonic() + 60
while True:
    with staged("--labs", 1, "--lab-replicas", 2) as mesh:
        first, second = mesh.nodes("lab")
        stop(mesh, second)
        if "control" not in sys.argv:
            replace_in_config(second, f'"{second["data_dir"]}"', f'"{first["data_dir"]}"')
        receipts, wrong = rounds(mesh, first, second)
        folders = {file.parent for file in mesh.folder.rglob("*.deposit")}
        print(f"{len(receipts)} receipts, from {len(folders)} folder(s); {wrong or 'no wrong answer'}")
    if wrong or len(folders) != 1 or time.monotonic() > end:
        sys.exit(bool(wrong or receipts and len(folders) < 2))
