"""Plays histories of a watched folder side by side. Capital letters are runs; steps are parted by `;` and given time to settle.
Each story needs a lab of its own, since one withdrawal makes every later file doubtful. `approve` answers for a file if it is held."""
import base64, random, re, struct, threading, time
from pathlib import Path
from checks.harness.processes import obey_permissions
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import answering, held, hits_of, listed, start_watch
from checks.harness.verdict import need


def mzml(peptides):
    term = lambda accession, value="": f'<cvParam accession="MS:{accession}" value="{value}"/>'
    array = lambda kind, values: f'<binaryDataArray>{term(kind)}{term(1000521)}{term(1000576)}<binary>{base64.b64encode(struct.pack(f"<{len(values)}f", *values)).decode()}</binary></binaryDataArray>'
    one = lambda scan, it: (f'<spectrum id="scan={scan}">{term(1000511, 2)}<precursor><selectedIon>{term(1000744, it["precursor_mz"])}{term(1000041, 2)}</selectedIon></precursor>'
                            f'{array(1000514, it["mz"])}{array(1000515, it["intensity"])}</spectrum>\n')
    return "<mzML><run><spectrumList>\n" + "".join(one(scan, spectrum_of(it)) for scan, it in enumerate(peptides, 1)) + "</spectrumList></run></mzML>\n"


WRITERS = {"mzML": mzml, "mgf": lambda peptides: "".join(mgf(it, SCANS=scan) for scan, it in enumerate(peptides, 1)),
           "tsv": lambda peptides: "scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{it}\t0\n" for scan, it in enumerate(peptides, 1))}


def with_other_heights(text):
    """Each peak of an MGF differs by up to a tenth, as after another injection or another way to find the peaks."""
    chance = random.Random(0)
    return re.sub(r"(?m)^([\d.]+) (\d+)$", lambda peak: f"{peak[1]} {int(peak[2]) * chance.uniform(0.9, 1.1):.2f}", text)


def play(mesh, scratch, stories):
    """For each story and run, whether a search finds it, and how many deposits the story has left."""
    found = {}

    def one(number, name, story):
        (folder := Path(scratch, name)).mkdir()
        log, file = Path(scratch, name + ".log"), lambda it: folder / f"{name}_{it}"
        runs = {run: [peptide_number(100 * number + 10 * day + it) for it in range(4)] for day, run in enumerate("ABC")}
        watcher = start_watch(mesh, folder, log, "--settle", 1, lab=number, preexec_fn=obey_permissions)
        for step in story.split(";"):
            for verb, *names in map(str.split, step.split(",")):
                if verb == "withdraw":
                    own = [row for row in listed(mesh, number) if (row["name"] or "").startswith(name + "_")]
                    need("it is withdrawn", mesh.run("withdraw", own[0]["deposit"], "--yes", "--lab", f"lab-{number:04}").returncode == 0)
                elif verb == "approve":
                    answering(20, lambda: f"{file(names[0])}: saved" in log.read_text(), file(names[0]))
                elif verb == "mv":
                    file(names[0]).rename(file(names[1]))
                elif verb == "chmod":
                    file(names[1]).chmod(int(names[0], 8))
                else:
                    for it in names:
                        if verb == "rm":
                            file(it).unlink()
                        else:  # `A-` has a row less, as after another search.
                            file(it).write_text(WRITERS[it.split(".")[-1]](runs[verb[0]][:3 if verb[1:] else 4]))
            time.sleep(6)
        time.sleep(8)
        found[name] = {run: len({hit["deposit"] for hit in hits_of(mesh, peptides[0])}) for run, peptides in runs.items()}
        found[name]["deposits"] = sum((row["name"] or "").startswith(name + "_") and not row.get("withdrawn") for row in listed(mesh, number))
        found[name]["held"] = [it.removeprefix(name + "_") for it in held(folder)]
        watcher.kill(), watcher.wait()
        last = "".join(f"\n    {line[:170]}" for line in log.read_text().replace(f"{folder}/{name}_", "").splitlines()[-3:])
        print(f"{name}: {story}\n  {found[name]}{last}", flush=True)
    threads = [threading.Thread(target=one, args=(number, *it)) for number, it in enumerate(stories.items())]
    [it.start() for it in threads]
    [it.join() for it in threads]
    need("every story was played", len(found) == len(stories))
    return found
