"""outbreak.md: `lookup --fasta` "asks every lab for each peptide in any modified form", and `follow --fasta` loses no match: a missing lab's "deposits are
searched when it answers again". api.md: "A lab whose forms take over 1 MiB is missing as `overloaded`... Ask for fewer sequences." The clients always ask
for 2,000, and have no flag for fewer. So an idle, healthy lab that holds many forms is `overloaded` in every try, and `follow` never prints one of its
matches. With `control`, the lab holds the same number of spectra in a quarter as many forms."""
import json
import random
import sys
import tempfile
import warnings
from pathlib import Path

import spectramesh

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, entry
from checks.harness.users import await_count
from checks.harness.verdict import need

MASSES = {"Phospho": 79.966331, "Oxidation": 15.994915, "Deamidated": 0.984016}
SITES = {1: "Phospho", 4: "Oxidation", 7: "Deamidated", 10: "Phospho"}
chance = random.Random(1)
part = lambda count: "".join(chance.choices("GAVLDEHFYW", k=count))
peptides = sorted({f"{part(1)}S{part(2)}M{part(2)}N{part(2)}T{part(6)}K" for _ in range(2000)})


def form(peptide, choice):
    chosen = {site: name for bit, (site, name) in enumerate(SITES.items()) if choice >> bit & 1}
    mass = sum(map(RESIDUES.get, peptide)) + WATER + sum(map(MASSES.get, chosen.values()))
    return entry("".join(it + (f"[{chosen[site]}]" if site in chosen else "") for site, it in enumerate(peptide)), round(mass / 2 + PROTON, 4))


forms = 4 if "control" in sys.argv else 16
with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    need(
        "the libraries are saved",
        mesh.deposit(0, b"".join(form(it, nth % forms) for it in peptides for nth in range(16))) == mesh.deposit(1, form(peptides[0], 0)) == 201,
    )
    await_count(mesh, "lab-0000", 1), await_count(mesh, "lab-0001", 1)
    (fasta := Path(scratch, "proteins.fasta")).write_text("".join(f">P{number}\n{it}\n" for number, it in enumerate(peptides)))
    few = call(mesh.layout["gateways"][0] + "/v1/peptides", mesh.token(0), json.dumps({"sequences": peptides[:500], "deadline_ms": 5000}).encode())[1]
    need("the lab answers for fewer sequences", few["status"] == "complete")
    failed, printed = [], set()
    for _ in range(3):
        done = mesh.run("lookup", "--fasta", fasta, "--json", "--require-complete")
        print("lookup exits with", done.returncode, json.loads(done.stdout)["coverage"]["missing"])
        failed.append(done.returncode != 0)
        done = mesh.run("follow", "--fasta", fasta, "--once", "--json")
        printed |= {it["peptide"] for it in map(json.loads, done.stdout.splitlines()) if it["lab"] == "lab-0000"}
        print(f"follow exits with {done.returncode}, and has printed {len(printed)} of the lab's {forms * len(peptides)} forms.", done.stderr.strip())
    with warnings.catch_warnings(action="ignore"):
        print("Python:", coverage := spectramesh.Client.from_mesh(mesh.folder).lookup_sequences(peptides).coverage)
sys.exit(all(failed) or len(printed) < forms * len(peptides) or not coverage.complete)
