"""upgrading.md: a lab builds its index again if a release has a new format. Its log stays as it is.

One lab is large enough for sheets, and holds 600 replicates of one peptide. SPECTRAMESH_OLD names the binary of 0.4.0."""
import hashlib
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.nodes import all_well
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.spectra import PRECURSOR, entry, queries, random_peaks
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names the binary of 0.4.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
PATTERN = random_peaks(rng := random.Random(1))


def replicate():
    return {"precursor_mz": PRECURSOR, "charge": 2, "mz": PATTERN["mz"], "intensity": [it * rng.uniform(0.3, 1) for it in PATTERN["intensity"]]}


with staged("--labs", 2, "--lab-sizes", "900000,20000", binary=OLD) as mesh:
    labs, batches = mesh.nodes("lab"), [[replicate() for _ in range(20)] + queries(100, seed) for seed in range(12)]

    def files(pattern):
        return {path: hashlib.sha256(path.read_bytes()).digest() for lab in labs for path in Path(lab["data_dir"]).glob(pattern)}

    def hits(batch):
        _, answer = until("both labs answer", lambda: (it := mesh.search(batch, deadline_ms=5000))[0] == 200 and not it[1]["coverage"]["missing"] and it)
        fields = "lab", "deposit", "index", "peptide", "charge", "precursor_mz", "score", "matched_peaks"
        return [[[hit[field] for field in fields] for hit in result["hits"]] for result in answer["results"]]

    def answers():
        with ThreadPoolExecutor(len(batches)) as pool:
            return list(pool.map(hits, batches))

    replicates = b"".join(entry("LVNELTEFAK", peaks=replicate()) for _ in range(600))
    until("the replicates are saved", lambda: mesh.deposit(0, replicates) == 201)
    until("they are found", lambda: any(hit[3] == "LVNELTEFAK" for hit in hits(batches[0])[0]))
    before, log = answers(), files("log/*.deposit")
    need("the log has files, and strangers have hits", len(log) > 2 and sum(map(len, before[0][20:])) > 50)
    index = set(files("index/*").values())
    upgrade_stopped(mesh)
    all_well(labs, 200)
    assert answers() == before, "other hits after the upgrade"
    assert files("log/*.deposit") == log, "the upgrade has changed the log"
    need("the index is new", index and not index & set(files("index/*").values()))
