"""outbreak.md: a match "is printed once", and "You can add spectra to the file between runs". A spectrum without a title is remembered
by its place, so a spectrum that is added before it has its old match printed again as news."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(3)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)

    def printed_again(name, has_titles):
        def follow(numbers):
            (query := mesh.folder / name).write_text("".join(mgf(peptide_number(it), TITLE=f"s{it}" if has_titles else None) for it in numbers))
            print(name, lines := mesh.run("follow", query, "--once").stdout.splitlines())
            return lines
        need("both matches are printed", len(follow([0, 1])) == 2)
        return len(follow([2, 0, 1])) - 1

    need("control: with titles", not printed_again("titled.mgf", True))
    sys.exit(bool(printed_again("untitled.mgf", False)))
