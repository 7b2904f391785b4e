"""sightings.md: real runs without labels, in a lab each, show every twin that a search found. A hit leads to its scan, and DIA is refused."""
import csv
import gzip
import json
import re
from collections import defaultdict

from checks.harness.machine import real_data
from checks.harness.scene import staged
from checks.harness.users import listed
from checks.probes.kits.unidentified_runs import curate, printed

data, runs = real_data(), defaultdict(list)
for entry in re.findall(r"BEGIN IONS\n.*?END IONS\n", gzip.decompress((data / "federation/queries.mgf.gz").read_bytes()).decode(), re.S):
    title = re.search(r"TITLE=(.*)", entry)[1]
    runs[title.rpartition(".")[0]].append((title, entry))
twins = list(csv.DictReader((data / "studies/recurring.tsv").read_text().splitlines(), delimiter="\t"))

with staged("--labs", len(runs) + 1) as mesh:
    titles = {}
    for lab, (run, entries) in enumerate(runs.items()):
        (file := mesh.folder / f"{run}.mgf").write_text("".join(entry for _, entry in entries))
        assert printed(mesh, "deposit", file, "--keep-unidentified", lab=lab)["unidentified"] == len(entries)
        titles[f"lab-{lab:04}"] = [title for title, _ in entries]
    done = mesh.run("seen", data / "federation/queries.mgf.gz", "--isotope-errors", 0, "--require-complete", "-o", out := mesh.folder / "seen.json")
    assert done.returncode == 0, done.stderr
    found = {}
    for result in json.loads(out.read_text())["results"]:
        if others := {titles[row["lab"]][row["best"]["index"]]: row["score"] for row in result["sightings"] if result["id"] not in titles[row["lab"]]}:
            found[result["id"]] = others
    assert sorted(found) == sorted(twin["query"] for twin in twins) and len(twins) == 146
    for twin in twins:
        assert found[twin["query"]][twin["best_twin"]] == max(found[twin["query"]].values()) == round(float(twin["score"]) * 1e6) // 10000 / 100, twin

    last, yeast = len(runs), data / "queries/yeast_hcd.mzML"
    assert "DIA run" in curate(mesh, "deposit", data / "studies/diaPASEF.mzML.gz", "--keep-unidentified", lab=last).stderr
    for vendors in ("small.RAW", "k562_dda.d"):
        assert re.search("[Cc]onvert", curate(mesh, "deposit", data / "studies" / vendors, "--keep-unidentified", lab=last).stderr)
    assert listed(mesh, last) == []
    assert printed(mesh, "deposit", yeast, "--keep-unidentified", lab=last)["unidentified"] == 118
    flags = ["--identifications", data / "identifications/yeast_hcd.comet.pep.xml", "--max-q", 0.05, "--dataset", "PXD000001", "--publish-usi"]
    assert "had unidentified spectra" in str(printed(mesh, "deposit", yeast, *flags, "--replace", lab=last)["warnings"])
    assert mesh.run("search", yeast, "--labs", f"lab-{last:04}", "-k", 1, "-o", out).returncode == 0
    own = [(result["id"], hit) for result in json.loads(out.read_text())["results"] for hit in result["hits"] if hit["score"] > 0.99]
    assert len(own) >= 40 and all(hit["usi"] == "mzspec:PXD000001:yeast_hcd:scan:" + scan.rpartition("=")[2] for scan, hit in own), own
    entry = printed(mesh, "lab", "entry", 2, own[1][1]["index"], lab=last)
    assert (entry["run"], entry["id"], entry["peptide"]) == ("yeast_hcd", own[1][0], own[1][1]["peptide"]) and entry["retention_time"] > 0
