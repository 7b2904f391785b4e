"""identifying.md: `unproven_order` is "what your spectrum shows" of the library's label.

The real spectra whose peptide a lab holds are edited into isomers, with two residues swapped or replaced, and their peaks moved.
Of those that are still confident as the library's peptide, at most 4% may have a bond outside the brackets that the isomer lacks. SEED draws other edits.
"""
import os
import random
import re
from itertools import accumulate

from checks.harness.verdict import need
from checks.probes.kits.science_kit import ISOTOPE, MASSES, PROTON, WATER, block, conclude, federation, held_queries, identify, only, table, written

PLAIN = "GASPVTLNDQEMHFYW"
draw = random.Random(int(os.environ.get("SEED", 2)))


def prefixes(residues):
    return list(accumulate(MASSES[each] for each in residues))


def ions(residues, charge):
    """The likeliest explanations of a peak come first."""
    *starts, whole = prefixes(residues)
    masses = [*(whole + WATER - b for b in starts), *starts, *(b - 27.994915 for b in starts)]
    return [(mass + extra) / z + PROTON for extra in (0, ISOTOPE, -WATER, -17.026549, 2 * ISOTOPE) for z in range(1, charge + 1) for mass in masses]


def isomer(residues, distance):
    """Two residues are swapped, or at a distance of 0 two neighbours are replaced."""
    new, first = list(residues), draw.randrange(len(residues) - 2)
    if distance:
        second = min(first + distance, len(new) - 2)
        new[first], new[second] = new[second], new[first]
    else:
        both = prefixes(new[first:first + 2])[1]
        new[first:first + 2] = draw.choice([(a, b) for a in PLAIN for b in PLAIN if abs(MASSES[a] + MASSES[b] - both) < 0.002] or [new[first:first + 2]])
    return new


def edited():
    for _, residues, precursor, charge, peaks in held_queries():
        for distance in (0, 0, 0, 1, 1, 1, 2, 3, 5) if max(map(len, residues)) == 1 else ():
            new = isomer(residues, distance)
            moves = list(zip(ions(residues, charge), ions(new, charge)))
            if any(abs(old - moved) > 0.1 for old, moved in moves):
                shifted = [(mz + next((moved - old for old, moved in moves if abs(mz - old) < 0.02), 0), height) for mz, height in peaks]
                yield block(f"{''.join(new)}|{''.join(residues)}", precursor, charge, shifted)


def claims_a_false_bond(row):
    stretches = [many or one for many, one in re.findall(r"\(\?(\w+)\)|(\w)", row["unproven_order"] or row["peptide"])]
    true = prefixes(row["id"].split("|")[0])
    return any(min(abs(bond - other) for other in true) > 0.03 for bond in accumulate(prefixes(each)[-1] for each in stretches))


with federation() as (mesh, out):
    identify(mesh, out / "run", written(out / "isomers.mgf", edited()))
    rows = [row for row in only("confident", table(out / "run/psms.tsv")) if row["peptide"] == row["id"].split("|")[1]]
need("many isomers are confident", len(rows) >= 100)
false = sum(map(claims_a_false_bond, rows))
print(f"{false} of {len(rows)} confident isomers claim a bond that they lack")
conclude(false > 0.04 * len(rows) and "that is over 4%")
