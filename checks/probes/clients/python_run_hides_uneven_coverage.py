"""api.md: no hit comes from beyond `covered`, and the deposits in `retired` "were not searched". Python's `answer.coverage` claims to hold "for all of the results".
If a deposit is added or withdrawn during a run, it says complete although the hits contradict it, and `as_of=answer` gives other hits. There is no
warning and no mark, where the command line has `uneven_coverage`, `retired_meanwhile` and a warning, and its `identify` searches again."""
import sys, time, warnings

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
import spectramesh

with staged("--labs", 1) as mesh, warnings.catch_warnings(record=True) as warned:
    warnings.simplefilter("always")
    need("the first deposit is saved", mesh.deposit(0, library(range(200)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    spectra = [spectrum_of(peptide_number(number)) for number in range(400)]

    def slowly():
        """Half-way through the run, the lab withdraws its first deposit and makes a second."""
        yield from spectra[:200]
        time.sleep(2)
        need("the first deposit is withdrawn", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
        need("the second is saved", mesh.deposit(0, library(range(200, 400)).encode()) == 201)
        await_count(mesh, "lab-0000", 2)
        yield from spectra[200:]

    client = spectramesh.Client.from_mesh(mesh.folder)
    found = client.identify(slowly(), deadline_ms=10_000)
    coverage, confident = found.coverage, [match for match in found if match.confident]
    retired = sum(match.hit.deposit in coverage.retired.get("lab-0000", ()) for match in confident)
    beyond = sum(match.hit.deposit > coverage.covered["lab-0000"] for match in confident)
    again = client.identify(spectra, as_of=found.answer, deadline_ms=10_000)
    print(f"{coverage!r}\n{len(confident)} confident: {retired} from a deposit that it calls retired, {beyond} from beyond its count")
    print(f"as_of gives {sum(match.confident for match in again)} confident; warnings: {[str(each.message) for each in warned]}")
    # The repeated run has the same counts in every batch, so any difference between the two is a mark.
    is_marked = bool(warned) or coverage != again.coverage or str(coverage) != str(again.coverage)
sys.exit(bool(retired or beyond) and not is_marked)
