"""Deposits and batches, each a pure function of its name, so that a record need only hold names.

Spectra crowd into a few precursor families that share fragments. That makes ties, contested peaks,
window edges and lists longer than k the rule.
"""

import gzip
import random
from collections import namedtuple
from functools import lru_cache

from ..harness.run_peaks import run_peaks

Spectrum = namedtuple("Spectrum", "precursor_mz charge peaks")
Entry = namedtuple("Entry", "spectrum spelling peptide")

FAMILIES = 48
SLOT_SECONDS = 1.5
# Filler seldom reaches a top k. These many entries of a large deposit do.
RIVALS = 6000
OXIDATION = ["M[Oxidation]", "M[UNIMOD:35]", "M(ox)", "M[+15.995]"]
# A family's peptides share one m/z at two charges, which no real masses allow. A modification that
# nobody knows hides a peptide's mass, so a lab takes the entry with a warning.
UNWEIGHED = "[Unweighed]"


@lru_cache(None)
def family(number):
    """A precursor m/z, and peptides with their peaks. Pairs of peptides look exactly alike."""
    rng = random.Random(f"family {number}")
    fragments = [round(rng.uniform(150, 1500), 4) for _ in range(70)]
    fragments += [mz + rng.choice([0, 0.001, 0.02, 0.021, 0.3]) for mz in fragments[:15]]
    members = []
    for _ in range(14):
        chosen = rng.sample(fragments, rng.choice([4, 12, 16, 20, 24, 65]))
        peaks = [(mz, rng.choice([100.0, 1e4, round(rng.uniform(50, 1e4), 2)])) for mz in chosen]
        stem = "".join(rng.choices("ADEFGHNPSTVWY", k=8))
        members += [(stem + "IK", peaks), (stem + "LK", peaks)]
    # Half the families sit on a round number, where a mass bin is likely to end.
    return round(rng.uniform(400, 1200), rng.choice([0, 4])), members


def blur(rng, peaks, precursor_mz):
    shifts = [0, 0, 0, 0.0005, -0.004, 0.02, -0.02, 0.0205]
    kept = [(round(mz + rng.choice(shifts), 4), round(height * rng.uniform(0.4, 1.6), 2))
            for mz, height in peaks if rng.random() < 0.85]
    edges = [149.9999, 150.0, 4000.0, 4000.0001, precursor_mz + 1.5, precursor_mz - 1.5001]
    return kept + [(rng.choice(edges), rng.choice([0.0, 99.0, 5e3, 2e4]))]


def relative(rng, exact_share):
    centre, members = family(rng.randrange(FAMILIES))
    peptide, peaks = rng.choice(members)
    charge = rng.choice([2, 2, 2, 3])
    edge = rng.choice([-1, 1]) * centre * 20e-6 + rng.choice([-1e-5, 0, 1e-5])
    offset = rng.choice([0, 0, edge, rng.gauss(0, 0.015), rng.choice([-1, 1]) * 1.00335 / charge])
    precursor_mz = round(centre + offset, 6)
    if rng.random() >= exact_share:
        peaks = blur(rng, peaks, precursor_mz)
    return Spectrum(precursor_mz, charge, peaks), peptide


def loner(rng, low, high):
    peaks = [(round(rng.uniform(150, 1500), 3), float(rng.randrange(100, 9999))) for _ in range(8)]
    return Spectrum(round(rng.uniform(low, high), 5), 2, peaks)


def marker(name):
    """A deposit's first entry, in a bin of its own, so that a stale map of bins misses it."""
    return loner(random.Random(f"marker {name}"), 1300, 2500)


def wordy(rng):
    """Matches the entries with very long peptides, which lie beyond every other query's window."""
    return Spectrum(3100.0, 2, [(200.0 + 50 * step, float(rng.randrange(100, 9999))) for step in range(5)])


def deposit_name(seed, lab, slot):
    return f"{seed}.{lab}.{slot}"


def secret_peptide(name):
    """One that no other deposit has, to be looked for on the disks after a withdrawal."""
    return "".join(random.Random(f"secret {name}").choices("ADEFGHNPSTVWY", k=20)) + "K"


def flaw(name):
    """`skip`: one faulty entry, sent with skip_invalid. `refuse`: the same without it."""
    if name.split(".")[-1].startswith("bulk"):
        return None
    return random.Random(f"flaw {name}").choices([None, "skip", "refuse"], [90, 6, 4])[0]


def entries(name):
    """The entries in file order. None stands for a faulty one, which keeps its index."""
    rng = random.Random(f"deposit {name}")
    first = secret_peptide(name) if ".secret" in name else "MARKERK"
    found = [Entry(marker(name), first, first)]
    for _ in range(rng.choice([1, 4, 8, 12, 30])):
        spectrum, peptide = relative(rng, exact_share=0.35)
        if rng.random() < 0.2:
            found.append(Entry(spectrum, rng.choice(OXIDATION) + peptide, OXIDATION[0] + peptide))
        else:
            found.append(Entry(spectrum, peptide, peptide))
    _, is_bulk, size = name.partition(".bulk")
    for _ in range(int(size) if is_bulk else 0):
        centre, members = family(rng.randrange(FAMILIES))
        peaks = rng.sample(rng.choice(members)[1], 3) + loner(rng, 0, 1).peaks[:3]
        peptide = "".join(rng.choices("ADEFGH", k=5)) + "R"
        found.append(Entry(Spectrum(round(centre + rng.uniform(-3, 3), 5), 2, peaks), peptide, peptide))
    for _ in range(RIVALS if ".rivals." in name else 0):
        spectrum, peptide = relative(rng, exact_share=0.05)
        found.append(Entry(spectrum, peptide, peptide))
    for _ in range(120 if ".wordy." in name else 0):
        peptide = "".join(rng.choices("ADEFGH", k=1000))
        found.append(Entry(wordy(rng), peptide, peptide))
    found = [Entry(spectrum, spelling + UNWEIGHED, peptide + UNWEIGHED) for spectrum, spelling, peptide in found]
    if flaw(name):
        found.insert(rng.randrange(1, len(found)), None)
    return found


def deposit_bytes(name):
    lines, own_peaks = [], run_peaks(name).splitlines()
    for index, entry in enumerate(entries(name)):
        lines += ["BEGIN IONS", f"TITLE={name}.{index}"]
        if entry:
            precursor_mz, charge, peaks = entry.spectrum
            lines += [f"PEPMASS={precursor_mz!r}", f"CHARGE={charge}+", f"SEQ={entry.spelling}"]
            lines += [f"{mz!r} {height!r}" for mz, height in peaks] + own_peaks
        else:
            lines += ["CHARGE=2+", "SEQ=FAVLTYK", "200.1 5"]
        lines.append("END IONS")
    text = "\n".join(lines).encode() + b"\n"
    return gzip.compress(text, mtime=0) if random.Random(name).random() < 0.2 else text


def mgf(queries):
    """The spectra of a batch, as a file for the command-line client."""
    lines = []
    for query in queries:
        lines += ["BEGIN IONS", f"TITLE={query['id']}", f"PEPMASS={query['precursor_mz']!r}"]
        lines += [f"CHARGE={query['charge']}+"] if query["charge"] else []
        lines += [f"{mz!r} {height!r}" for mz, height in zip(query["mz"], query["intensity"])] + ["END IONS"]
    return "\n".join(lines) + "\n"


def sought(name):
    """A look-up's peptide, as it is spelt and as it is known."""
    rng = random.Random(f"lookup {name}")
    peptide = rng.choice([relative(rng, 1)[1]] * 8 + ["MARKERK", "AWAYK"]) + UNWEIGHED
    return (rng.choice(OXIDATION) + peptide, OXIDATION[0] + peptide) if rng.random() < 0.2 else (peptide, peptide)


def options(rng):
    """Half the batches have the default options. The others mix every option."""
    if rng.random() < 0.5:
        return {}
    choices = [
        [{}, {"k": 1}, {"k": 3}, {"k": 100}],
        [{}, {"distinct": "spectrum"}],
        [{}, {}, {}, {"precursor_ppm": 0}, {"precursor_ppm": 50}, {"precursor_da": 0},
         {"precursor_da": 0.01}, {"precursor_da": 0.6}],
        [{}, {}, {"isotope_errors": [0, 1]}, {"isotope_errors": [-1, 0, 0, 2]}, {"isotope_errors": [1]}],
        [{}, {}, {"fragment_da": 0}, {"fragment_da": 0.5}, {"fragment_da": 1}, {"fragment_ppm": 20},
         {"fragment_ppm": 1000}],
        [{}, {}, {"min_score": 0.3}, {"min_score": 0.7}, {"min_score": 1}],
        [{}, {}] + [{"deadline_ms": ms} for ms in (1, 30, 100, 300, 600, 3000, 60000)],
    ]
    return {key: value for group in choices for key, value in rng.choice(group).items()}


def batch(name, aims):
    """A request's body. `aims` names deposits whose markers it looks for."""
    rng = random.Random(f"batch {name}")
    if name.startswith("sweep"):
        settings, size = {"deadline_ms": 10000}, 0
    elif name.startswith("hurried"):
        settings, size = {"deadline_ms": rng.choice([30, 100, 300, 1000])}, rng.choice([1, 3, 8, 30])
    elif name.startswith("client"):
        settings, size = {}, 60
    elif name.startswith("wordy"):
        settings, size = {"k": 100}, 3
    elif rng.random() < 0.004:
        settings, size = {"precursor_da": 500, "deadline_ms": 5000, "k": 100}, 1
    else:
        settings, size = options(rng), rng.choices([1, 3, 8, 30, 200 - len(aims)], [30, 40, 25, 4, 1])[0]
    spectra = [marker(aim) for aim in aims] + [relative(rng, exact_share=0.15)[0] for _ in range(size)]
    spectra += [wordy(rng) for _ in range(40 if name.startswith("wordy") else 0)]
    described = []
    for index, (precursor_mz, charge, peaks) in enumerate(spectra):
        peaks = rng.sample(peaks, len(peaks)) if index < len(aims) or rng.random() < 0.98 else []
        described.append({"id": f"q{index}", "precursor_mz": precursor_mz,
                          "charge": charge if rng.random() < 0.85 else None,
                          "mz": [mz for mz, _ in peaks], "intensity": [height for _, height in peaks]})
    return {"spectra": described, **settings}
