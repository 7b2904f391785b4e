"""HA1. withdrawal.md: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with."

A library of 2,000 spectra is withdrawn. Three of them are merged with 2,000 new ones by a tool that scales the heights to 100, and drops their decimals.
That file must get 409. With `control` the tool keeps the heights."""
import random
import sys

from checks.harness.scene import staged
from checks.harness.spectra import entry, peptide_number, spectrum_of
from checks.harness.verdict import need


def library(numbers, is_rough=False):
    text = b""
    for number in numbers:
        spectrum, chance = spectrum_of(peptide := peptide_number(number)), random.Random(number)
        heights = [chance.uniform(1e4, 1e6) for _ in spectrum["mz"]]
        heights = [round(100 * it / max(heights)) for it in heights] if is_rough else heights
        text += entry(peptide, spectrum["precursor_mz"], {"mz": spectrum["mz"], "intensity": heights})
    return text


with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(2000))) == 201)
    need("it is withdrawn", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
    print("the merged library gets", status := mesh.deposit(0, library([*range(3), *range(5000, 7000)], "control" not in sys.argv)))
    need("other spectra are saved", mesh.deposit(0, library(range(8000, 8100), True)) == 201)
sys.exit(status != 409)
