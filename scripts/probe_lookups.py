#!/usr/bin/env python3
"""What does a researcher with a list of known peptides learn about guarded labs from look-ups?

    spectramesh up --dir MESH --labs 9 --guarded
    scripts/probe_lookups.py MESH LIBRARY.mgf.gz...      # two libraries for each lab

Every other library is deposited, each at a lab of its own. The rest are the researcher's public
knowledge. Each count is checked against the files. docs/reference/privacy.md has the results.
"""
import collections
import gzip
import json
import pathlib
import re
import sys
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor

mesh = json.loads((pathlib.Path(sys.argv[1]) / "mesh.json").read_text())
private, public = sys.argv[2::2], sys.argv[3::2]


def call(url, token, body=None):
    with urllib.request.urlopen(urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"})) as response:
        return json.load(response)


def peptides_in(path):
    return collections.Counter(re.findall(r"^SEQ=(\S+)", gzip.open(path, "rt").read(), re.M))


def look_up(peptide):
    query = urllib.parse.urlencode({"peptide": peptide, "deadline_ms": 20_000})
    answer = call(f"{mesh['gateways'][0]}/v1/peptides?{query}", mesh["researchers"][0]["token"])
    assert answer["status"] == "complete", answer["coverage"]
    counts = {lab["lab"]: lab["spectra"] for lab in answer["labs"]}
    assert counts == {lab: peptides[peptide] for lab, peptides in held.items() if peptide in peptides}, peptide
    return len(counts)


held = {}
for lab, path in zip(mesh["labs"], private):
    call(f"{lab['deposit_url']}/v1/deposits?name=library.mgf.gz", lab["token"], pathlib.Path(path).read_bytes())
    held[lab["name"]] = peptides_in(path)
time.sleep(10)

pairs = sum(map(len, held.values()))
lists = {"other labs' peptides": set().union(*map(peptides_in, public)), "a perfect list": set().union(*held.values())}
for name, guesses in lists.items():
    with ThreadPoolExecutor(12) as pool:
        found = sum(pool.map(look_up, guesses))
    print(f"{name}: {len(guesses)} look-ups find {found} of the {pairs} pairs of a lab and a peptide")


def bare(peptide):
    return re.sub(r"\[[^]]*\]|[^A-Z]", "", peptide).replace("I", "L")


for name, guesses in lists.items():
    sequences, found, began = sorted(set(map(bare, guesses))), set(), time.monotonic()
    for first in range(0, len(sequences), 2000):
        body = json.dumps({"sequences": sequences[first : first + 2000], "deadline_ms": 20_000}).encode()
        results = call(f"{mesh['gateways'][0]}/v1/peptides", mesh["researchers"][0]["token"], body)["results"]
        found |= {(lab["lab"], *form) for result in results for lab in result["labs"] for form in lab["forms"].items()}
    taken, asked = time.monotonic() - began, set(sequences)
    assert found == {(lab, *form) for lab, peptides in held.items() for form in peptides.items() if bare(form[0]) in asked}
    print(f"{name}: {len(sequences)} sequences find {len(found)} of the {pairs} pairs, in {taken:.2f} s")
