"""`deposit --help`, on `--replace`: "If a FILE was deposited before and is now read otherwise, withdraw that deposit and make a new one."

A curator deposits a library and forgets `--fixed-modification`, and another one and forgets `--preset`.
Then the curator sends each very file again, with that flag and `--replace`.
The command may refuse. If it succeeds, only the new reading may be searched. With the argument `control` the curator withdraws the first deposit by hand,
and revives its scan."""
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, until

# The first has a deamidation that its file does not name, and the second is read alike.
SCENES = {"NLVAELTEFAK": ["--fixed-modification", "Deamidated@N"], peptide_number(1): ["--preset", "massive-kb"]}

with staged("--labs", 1) as mesh:
    succeeded = {}
    for peptide, flags in SCENES.items():
        (file := mesh.folder / f"{peptide}.mgf").write_text(mgf(peptide, SEQ=peptide))
        first = mesh.run("deposit", file, "--lab", "lab-0000")
        need(f"the first deposit: {first.stderr}", first.returncode == 0)
        number = first.stdout.split("as deposit ")[1].split(",")[0]
        if "control" in sys.argv:
            need("the withdrawal", mesh.run("withdraw", number, "--yes", "--lab", "lab-0000").returncode == 0)
        else:
            print(f"with --replace={number}:", mesh.run("deposit", file, *flags, f"--replace={number}", "--lab", "lab-0000").stderr.strip())
        again = mesh.run("deposit", file, *flags, "--replace", *[f"--revive={number}"] * ("control" in sys.argv), "--lab", "lab-0000")
        print(f"with {' '.join(flags)} --replace, exit {again.returncode}:", (again.stdout + again.stderr).strip().split(": ", 1)[1])
        succeeded[peptide] = again.returncode == 0
    time.sleep(11)
    search = lambda: (reply := mesh.search([*map(spectrum_of, SCENES)], distinct="spectrum"))[0] == 200 and reply[1]["status"] == "complete" and reply[1]
    hits = [[(hit["deposit"], hit["peptide"]) for hit in result["hits"]] for result in until("a complete answer", search)["results"]]
    print("the hits are", hits)
need("a file is taken again", any(succeeded.values()) or "control" not in sys.argv)
wanted = [[old.replace("NLV", "N[Deamidated]LV")] if succeeded[old] else [old] * ("control" not in sys.argv) for old in SCENES]
sys.exit([[peptide for _, peptide in found] for found in hits] != wanted)
