#!/usr/bin/env python3
"""How long does a look-up take? The first is listed apart, since labs then read all their peptides.

    spectramesh up --dir MESH --labs 1 --lab-sizes 20000000
    scripts/time_lookups.py MESH

It looks up the peptides that a search of the web page's example finds.
"""
import json
import pathlib
import sys
import time
import urllib.parse
import urllib.request

LOOKUPS = 40

mesh = json.loads((pathlib.Path(sys.argv[1]) / "mesh.json").read_text())


def call(path, body=None):
    headers = {"Authorization": f"Bearer {mesh['researchers'][0]['token']}"}
    with urllib.request.urlopen(urllib.request.Request(mesh["gateways"][0] + path, body, headers)) as response:
        return response.read().decode()


def spectrum_of(block):
    lines = block.strip().splitlines()
    fields = dict(line.split("=", 1) for line in lines if "=" in line)
    mz, intensity = zip(*(map(float, line.split()[:2]) for line in lines if line[0].isdigit()))
    return {"precursor_mz": float(fields["PEPMASS"].split()[0]), "mz": mz, "intensity": intensity}


spectra = [spectrum_of(block) for block in call("/web/example.mgf").split("BEGIN IONS")[1:]]
results = json.loads(call("/v1/search", json.dumps({"spectra": spectra, "deadline_ms": 20_000}).encode()))["results"]
peptides = [hit["peptide"] for result in results for hit in result["hits"][:3]]
waits, complete, most = [], 0, 0
for number in range(LOOKUPS):
    query = urllib.parse.urlencode({"peptide": peptides[number % len(peptides)], "deadline_ms": 10_000})
    sent = time.monotonic()
    answer = json.loads(call(f"/v1/peptides?{query}"))
    waits.append(1000 * (time.monotonic() - sent))
    complete += answer["status"] == "complete"
    most = max(most, sum(lab["spectra"] for lab in answer["labs"]))
first, *later = waits
print(f"{len(mesh['labs'])} labs: first {first:.0f} ms, then median {sorted(later)[len(later) // 2]:.1f} ms,", end=" ")
print(f"longest {max(later):.1f} ms; {complete} of {LOOKUPS} complete; up to {most} spectra counted")
