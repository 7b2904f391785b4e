#!/usr/bin/env python3
"""How many of a guarded lab's contexts does an ordinary researcher get to see, and for how much budget?

    spectramesh up --dir MESH --labs 1 --guarded
    scripts/probe_contexts.py MESH LIBRARY.mgf.gz...

The libraries are cut into deposits of 20 spectra, each with a context of its own. docs/reference/privacy.md has the results.
"""

import gzip
import json
import random
import re
import sys
import urllib.request
from pathlib import Path
from typing import Any

SPECTRA_PER_DEPOSIT = 20

mesh = json.loads((Path(sys.argv[1]) / "mesh.json").read_text())
lab, chance = mesh["labs"][0], random.Random(1)


def call(url: str, token: str, body: bytes) -> Any:
    with urllib.request.urlopen(urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"})) as response:
        return json.load(response)


def contexts_shown(path: str, **request: Any) -> set[str]:
    body = json.dumps({**request, "context": True, "deadline_ms": 20_000}).encode()
    answer = call(f"{mesh['gateways'][0]}/v1/{path}", mesh["researchers"][0]["token"], body)
    assert answer["status"] == "complete", answer["coverage"]
    return {context["dataset"] for context in answer.get("deposits", {}).get(lab["name"], {}).values()}


def noise() -> dict[str, Any]:
    mz = [chance.randrange(150, 1000) * 1.0005 for _ in range(50)]
    return {"precursor_mz": chance.uniform(400, 1100), "mz": mz, "intensity": [1] * 50}


entries = [entry for path in sys.argv[2:] for entry in re.findall(rb"BEGIN IONS.*?END IONS", gzip.decompress(Path(path).read_bytes()), re.S)]
firsts = range(0, len(entries), SPECTRA_PER_DEPOSIT)
for first in firsts:
    library = b"\n".join([*entries[first : first + SPECTRA_PER_DEPOSIT], b""])
    call(f"{lab['deposit_url']}/v1/deposits?name=part.mgf&dataset=from-{first}", lab["token"], library)

peptides = re.findall(r"^SEQ=(\S+)", b"\n".join(entries).decode(), re.M)
sequences = sorted({re.sub(r"\[[^]]*\]|[^A-Z]", "", peptide) for peptide in peptides})
for budget in [200, 1000]:
    shown = contexts_shown("peptides", sequences=chance.sample(sequences, budget))
    print(f"{budget} sequences that the lab holds show {len(shown)} of its {len(firsts)} contexts")

shown = set()
for batch in range(1, 51):
    shown |= contexts_shown("search", spectra=[noise() for _ in range(200)], fragment_da=0.5, isotope_errors=[0, 1, 2])
    if batch in (1, 5, 50):
        print(f"{200 * batch} spectra of random peaks show {len(shown)} of its {len(firsts)} contexts")
