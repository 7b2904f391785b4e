"""searching.md: "A file is deposited once it has not changed for `--settle`."
A file with identified spectra that the lab does not have must not be left as "deposit N already" because it shares peaks with an earlier file.
The curator may be asked, but not about the control."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import answering, hits_of, listed, start_watch
from checks.harness.verdict import need, within
from checks.probes.kits.watch_story import WRITERS, mzml

run = lambda first, count: [peptide_number(first + it) for it in range(count)]
table = lambda scans, rows: "scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{it}\t0\n" for scan, it in enumerate(scans, 1) if it in rows)
a, b, c, d, e, f, g, h = (run(100 * it, count) for it, count in enumerate([50, 50, 50, 50, 60, 40, 60, 40]))
# What comes first, what comes then, and a peptide that only the second has.
SCENES = dict(
    control=({"a.mgf": WRITERS["mgf"](a), "a.tsv": table(a, a)}, {"b.mzML": mzml(b), "b.tsv": table(b, b)}, b[0]),
    part_of_merged=({"cd.mgf": WRITERS["mgf"](c + d), "cd.tsv": table(c + d, c)}, {"d.mzML": mzml(d), "d.tsv": table(d, d)}, d[0]),
    merged=({"e.mzML": mzml(e), "e.tsv": table(e, e)}, {"ef.mgf": WRITERS["mgf"](e + f), "ef.tsv": table(e + f, f)}, f[0]),
    library=({"g.mzML": mzml(g), "g.tsv": table(g, g)}, {"lib.mgf": library([*range(600, 660), *range(700, 740)])}, h[0]),
)
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    write = lambda step: [Path(scratch, name, file).write_text(text) for name, scene in SCENES.items() for file, text in scene[step].items()]
    for name in SCENES:
        Path(scratch, name).mkdir()
        start_watch(mesh, Path(scratch, name), Path(scratch, "log"), "--settle", 1)
    write(0)
    need("the first files are deposited", within(20, lambda: len(listed(mesh)) == len(SCENES)))
    write(1)
    doubtful = [Path(scratch, name, file) for name, scene in SCENES.items() for file in scene[1] if name != "control"]
    answering(18, lambda: all(hits_of(mesh, scene[2]) for scene in SCENES.values()), *doubtful)
    found = {name: bool(hits_of(mesh, scene[2])) for name, scene in SCENES.items()}
    print(found, *(line for line in Path(scratch, "log").read_text().splitlines() if "already" in line), sep="\n")
need("control: a run that shares nothing is deposited", found["control"])
sys.exit(not all(found.values()))
