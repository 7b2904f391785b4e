"""deposits.md: `--replace` "saves the new reading under a new number, and then withdraws the old deposit.
If the files are still read alike, it changes nothing."

While the directory is paused, a deposit with a mistaken `--column` fails. The curator corrects the flag and adds `--replace`, and the directory wakes.
If that command exits with 0, the run must have the peptides that it sent, and no others. With the argument `control` the directory is not paused."""
import sys
import time

from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import command
from checks.harness.verdict import need, until

RIGHT = [peptide_number(number) for number in range(50)]
WRONG = [it[1] + it[0] + it[2:] for it in RIGHT]

with staged("--labs", 1) as mesh:
    (mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(RIGHT, 1)))
    rows = "".join(f"{scan}\t{best}\t{second}\n" for scan, (best, second) in enumerate(zip(RIGHT, WRONG), 1))
    (mesh.folder / "run.tsv").write_text("scan\tBest\tSecond\n" + rows)
    deposit = ["deposit", mesh.folder / "run.mgf", "--identifications", mesh.folder / "run.tsv", "--prefiltered", "--lab", "lab-0000"]
    with paused(*([] if "control" in sys.argv else mesh.nodes("directory"))):
        print("with the mistaken flag, the command exits with", mesh.run(*deposit, "--column", "peptide=Second", "--retry-for", 1).returncode)
        corrected = command(mesh, *deposit, "--column", "peptide=Best", "--replace")
        time.sleep(2)
    print(corrected.communicate()[0].strip().replace(str(mesh.folder), ""), f"\nwith the right one and --replace, it exits with {corrected.returncode}")
    until("the command succeeds", lambda: corrected.returncode == 0 or mesh.run(*deposit, "--column", "peptide=Best", "--replace").returncode == 0)
    time.sleep(11)
    search = lambda: (reply := mesh.search([*map(spectrum_of, RIGHT)], min_score=0.99))[0] == 200 and reply[1]["status"] == "complete" and reply[1]
    answer = until("a complete answer", search)
    found = [[hit["peptide"] for hit in result["hits"]] for result in answer["results"]]
    need("the run is searched", any(found))
    wrong = sum(hits != [right] for hits, right in zip(found, RIGHT))
    print(wrong, "of 50 spectra have other peptides than were sent, such as", found[1], "for", RIGHT[1])
sys.exit(bool(wrong))
