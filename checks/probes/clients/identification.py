"""What `identify` got wrong on real runs: relatives taken for decoys, variants taken for the wild type, and outputs that mislead.

The labels of runs/sml.mgf.gz are Sage's, and the federation's are Comet's. Both are about 1% wrong. Edited and made-up
spectra are labelled by construction. SEED names another seed.
"""
import csv
import gzip
import os
import random
import re
import tempfile
import time
from contextlib import contextmanager
from itertools import accumulate
from pathlib import Path

from checks.harness.machine import real_data
from checks.harness.scene import staged
from checks.harness.verdict import judge

DATA = real_data()
RUNS = DATA / "runs"
SEED = int(os.environ.get("SEED", 1))
QUERIES = DATA / "federation/queries.mgf.gz"
PROTON, WATER, ISOTOPE = 1.007276, 18.010565, 1.00335
MASSES = dict(zip([*"GASPVTCLINDQKEMHFRYW", "C[Carbamidomethyl]", "M[Oxidation]"], [
    57.021464, 71.037114, 87.032028, 97.052764, 99.068414, 101.047678, 103.009185, 113.084064, 113.084064, 114.042927, 115.026943,
    128.058578, 128.094963, 129.042593, 131.040485, 137.058912, 147.068414, 156.101111, 163.063329, 186.079313, 160.030649, 147.035400]))
# Comet was not offered a deamidation. Sage finds one in these, and their fragments show it, so their labels are not used.
DEAMIDATED = {"hek293_velos_2.184", "hek293_velos_4.207", "hek293_velos_5.172", "hek293_velos_5.182", "gleams_b.364"}


@contextmanager
def federation():
    with staged("--labs", 2, "--guarded") as mesh, tempfile.TemporaryDirectory() as out:
        for number, file in enumerate(sorted((DATA / "federation/labs").iterdir())):
            assert mesh.deposit(number % 2, file.read_bytes(), file.name) == 201
        time.sleep(10)
        yield mesh, Path(out)


def table(path):
    return list(csv.DictReader(path.open(), delimiter="\t"))


def identify(mesh, out, *arguments):
    run = mesh.run("identify", *arguments, "-o", out)
    assert run.returncode == 0, run.stderr[-200:]
    return table(out / "psms.tsv")


def only(column, rows):
    return [row for row in rows if row[column] == "true"]


def labels(path=DATA / "federation/truth.tsv"):
    return {row["title"]: row["peptide"] for row in table(path) if row["title"] not in DEAMIDATED}


def tally(rows, truth):
    """(right, wrong) among the rows with a label. I is L, and a deamidated N or Q is D or E."""
    plain = lambda peptide: re.sub(r"([NQ])\[(Deamidated|UNIMOD:7|\+0\.98\d*)\]", lambda site: "DE"[site[1] == "Q"], peptide).replace("I", "L")
    verdicts = [plain(row["peptide"]) == plain(truth[row["id"]]) for row in rows if row["id"] in truth]
    return sum(verdicts), len(verdicts) - sum(verdicts)


def shortfalls(rows, truth, least_right):
    """The q-value alone is checked too: with decoys that never win, over half of that list is wrong."""
    right, wrong = tally(only("identified", rows), truth)
    longer_right, longer_wrong = tally([row for row in rows if float(row["q_value"]) <= 0.05], truth)
    print(f"  identified: {right} right, {wrong} wrong; at a q-value of 0.05: {longer_right} right, {longer_wrong} wrong")
    if right < least_right or wrong > 0.02 * (right + wrong):
        yield f"{right} identified rightly (at least {least_right}) and {wrong} wrongly (at most 2%)"
    if longer_wrong > 0.12 * (longer_right + longer_wrong):
        yield f"{longer_wrong} of {longer_right + longer_wrong} are wrong at a q-value of 0.05"


def block(head, precursor, charge, peaks):
    return f"BEGIN IONS\n{head}\nPEPMASS={precursor:.6f}\nCHARGE={charge}+\n" + "".join(f"{mz:.5f} {height}\n" for mz, height in sorted(peaks)) + "END IONS\n"


def weight(residues):
    return sum(MASSES[residue] for residue in residues) + WATER


def held_queries():
    """Yields (title, residues, precursor, charge, isotope error, peaks) for real spectra whose peptide a lab holds."""
    held = {row["title"]: row["peptide"] for row in table(DATA / "federation/truth.tsv") if row["in_library"] == "yes" and row["title"] not in DEAMIDATED}
    for text in gzip.decompress(QUERIES.read_bytes()).decode().split("BEGIN IONS")[1:]:
        head = dict(re.findall(r"^([A-Z]+)=(\S+)", text, re.M))
        residues = re.findall(r"[A-Z-](?:\[.*?\])?", held.get(head["TITLE"], "-"))
        if set(residues) <= set(MASSES):
            precursor, charge = float(head["PEPMASS"]), int(head["CHARGE"][0])
            peaks = [(float(mz), height) for mz, height in re.findall(r"^(\d\S*) (\S+)", text, re.M)]
            yield head["TITLE"], residues, precursor, charge, round((precursor - PROTON) * charge - weight(residues)), peaks


def mutate(file, substitutions):
    """Writes real spectra with one residue replaced, and gives their labels. The ions that hold it move, with their isotopes and losses."""
    draw, truth, blocks = random.Random(SEED), {}, []
    for title, residues, precursor, charge, isotope, peaks in held_queries():
        choices = [(place, new) for place, residue in enumerate(residues) for old, new in substitutions if residue == old]
        if isotope or not choices:
            continue
        place, new = draw.choice(choices)
        change, prefixes = MASSES[new] - MASSES[residues[place]], list(accumulate(MASSES[residue] for residue in residues[:-1]))
        holders = [*prefixes[place:], *(b - 27.994915 for b in prefixes[place:]), *(weight(residues) - b for b in [0, *prefixes[:place]])]
        ions = [((mass + extra) / z + PROTON, z) for z in range(1, charge + 1) for mass in holders for extra in (0, ISOTOPE, 2 * ISOTOPE, -WATER, -17.026549)]
        moved = [(mz + next((change / z for ion, z in ions if abs(mz - ion) < 0.02), 0), height) for mz, height in peaks]
        truth[f"mutant_of_{title}"] = "".join([*residues[:place], new, *residues[place + 1:]])
        blocks.append(block(f"TITLE=mutant_of_{title}", precursor + change / charge, charge, moved))
    file.write_text("".join(blocks))
    return truth


def coincidences():
    """(a library, a run) of different peptides with the same two ends, and only the ends' ions.

    Any precursor that meets an entry matches it perfectly, whether a target's or a decoy's. Only decoys can tell that all are wrong.
    """
    draw, start, end = random.Random(SEED), "VFDAGLT", "SAPEGYK"
    ions = [*(weight(start[:n]) - WATER for n in range(2, 8)), *(weight(end[-n:]) for n in range(2, 8))]
    peaks = [(mass + PROTON, draw.randint(30, 100)) for mass in ions]
    peptides = dict.fromkeys(start + "".join(draw.choices("GASPVTLDEMHFYW", k=draw.randint(6, 18))) + end for _ in range(5000))
    held = list({weight(peptide) // 5: peptide for peptide in peptides}.values())
    spectrum = lambda head, peptide: block(head, weight(peptide) / 2 + PROTON, 2, peaks)
    return ("".join(spectrum(f"SEQ={peptide}", peptide) for peptide in held),
            "".join(spectrum(f"TITLE=other.{number}", peptide) for number, peptide in enumerate(list(peptides)[:2000]) if peptide not in held))


def relatives_are_not_decoys():
    """The run has bovine albumin and the labs have the human one. Three peptides differ by a methylene, and one is an isomer."""
    library, strangers = coincidences()
    with federation() as (mesh, out):
        truth, rows = labels(RUNS / "sml.truth.tsv"), identify(mesh, out / "real", RUNS / "sml.mgf.gz")
        faults = [f"the real run: {fault}" for fault in shortfalls(rows, truth, 160)]
        if (unknown := sum(row["id"] not in truth for row in only("identified", rows))) > 25:
            faults.append(f"the real run: {unknown} are identified that Sage could not identify")

        # So that the shift does not just move to another common substitution.
        pairs = "DE ST VI GA NS AS AT AV PS PA LM VM FY FL GS NH QH TI TN DG EA".split()
        truth = labels() | mutate(out / "relatives.mgf", pairs + [pair[::-1] for pair in pairs])
        faults += [f"with relatives: {fault}" for fault in shortfalls(identify(mesh, out / "edited", QUERIES, out / "relatives.mgf"), truth, 190)]

        assert mesh.deposit(0, library.encode()) == 201
        time.sleep(10)
        (out / "strangers.mgf").write_text(strangers)
        rows = identify(mesh, out / "chance", out / "strangers.mgf")
    assert sum(row["peptide"].startswith("VFDAGLT") for row in rows) > 200, "the coincidences were not staged"
    if accepted := only("identified", rows):
        faults.append(f"{len(accepted)} coincidences are identified")
    return "; ".join(faults) or None


def variant_is_not_an_isotope():
    """N to D and Q to E add 0.984, and a 13C adds 1.003. A variant may be refused, or named rightly."""
    with federation() as (mesh, out):
        mutants = mutate(out / "mutants.mgf", ["ND", "QE"])
        rows = identify(mesh, out / "run", QUERIES, out / "mutants.mgf")
        alone = identify(mesh, out / "alone", out / "mutants.mgf")
    truth = labels()
    heavy = {title: truth[title] for title, _, _, _, isotope, _ in held_queries() if isotope == 1}
    mistaken, kept = max(tally(only("confident", each), mutants)[1] for each in (rows, alone)), tally(only("identified", rows), heavy)[0]
    counts = (f"{mistaken} of {len(mutants)} mutants are confident as another peptide (at most 4), "
              f"and {kept} of {len(heavy)} real spectra on the +1 isotope are identified (at least 36)")
    print(" ", counts)
    return "; ".join([*shortfalls(rows, truth | mutants, 190), *[counts] * (mistaken > 4 or kept < 36)]) or None


def other_variants_are_refused():
    """Substitutions that come within the precursor tolerance of some isotope peak, at least in a long peptide."""
    with federation() as (mesh, out):
        mutants = mutate(out / "mutants.mgf", ["VT", "PV", "EM", "LN", "IN", "KE", "QK", "KQ", "LD", "ID"])
        mistaken = tally(only("confident", identify(mesh, out / "run", out / "mutants.mgf")), mutants)[1]
    print(f"  {mistaken} of {len(mutants)} mutants are confident as another peptide")
    return f"{mistaken} is over 4" if mistaken > 4 else None


def mztab_keeps_its_rate():
    """It may leave out the matches above the rate, or state no rate. It must hold all that are identified."""
    faults = []
    with federation() as (mesh, out):
        for rate in (0.01, 0.001):  # No list of 250 matches reaches the second.
            identified = only("identified", identify(mesh, out / str(rate), QUERIES, "--fdr", rate))
            assert rate < 0.01 or tally(identified, labels())[0] >= 190, "too few are identified"
            lines = (out / str(rate) / "results.mztab").read_text().splitlines()
            head = "\n".join(line for line in lines if line.startswith("MTD"))
            rows = list(csv.DictReader((line for line in lines if line.startswith(("PSH", "PSM"))), delimiter="\t"))
            written, wanted = {row["opt_global_query_id"] for row in rows}, {row["id"] for row in identified}
            if wanted - written:
                faults.append(f"{len(wanted - written)} identified matches are missing")
            if written - wanted and re.search(rf"(fdr|false.discovery).*{re.escape(str(rate))}", head, re.I):
                faults.append(f"it states a rate of {rate}, which {len(written - wanted)} of its {len(written)} matches fail")
    return "; ".join(faults) or None


def no_lab_is_no_success():
    """A run that no lab answered must fail. One that some lab answered must not."""
    faults = []
    with federation() as (mesh, out):
        for ppm in (10, 50):
            if mesh.run("identify", QUERIES, "--precursor-ppm", ppm, "-o", out / str(ppm)).returncode == 0:
                faults += [f"--precursor-ppm {ppm} exits with 0, with {fault}" for fault in shortfalls(table(out / str(ppm) / "psms.tsv"), labels(), 150)]
        faults += shortfalls(identify(mesh, out / "standard", QUERIES), labels(), 190)
        assert mesh.run("policy", "trust", "--everyone", "--lab", "lab-0000").returncode == 0
        time.sleep(10)
        if tally(only("confident", identify(mesh, out / "partial", QUERIES, "--precursor-ppm", 50)), labels())[0] < 100:
            faults.append("the lab that answers is not heard when another declines")
    return "; ".join(faults) or None


judge(relatives_are_not_decoys, variant_is_not_an_isotope, other_variants_are_refused, mztab_keeps_its_rate, no_lab_is_no_success)
