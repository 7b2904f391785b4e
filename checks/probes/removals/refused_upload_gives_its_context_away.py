"""G50. "After a 400 or 409 nothing is kept." "A context is saved as its deposit is."

Two `deposit` commands send one run at once, each with a context, and only one with `--skip-ion-check`.
One ends with 409, and the other's deposit has its context for good.
No fault is needed. With `control` the second command starts after the first has ended. A number gives the lab's nodes.
"""
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import need

NODES, RACES = next((int(word) for word in sys.argv if word.isdigit()), 1), 30

with staged("--labs", 1, "--lab-replicas", NODES) as mesh, ThreadPoolExecutor(1 if "control" in sys.argv else 2) as pool:
    def deposit(run, tissue, *flags):
        done = mesh.run("deposit", mesh.folder / f"run{run}.mgf", "--identifications", mesh.folder / f"run{run}.tsv", "--prefiltered", "--lab", "lab-0000",
                        "--json", "--tissue", tissue, *flags)
        return done.returncode, tissue, done

    decided = []
    for run in range(RACES):
        peptides = [peptide_number(number) for number in range(50 * run, 50 * run + 50)]
        (mesh.folder / f"run{run}.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(peptides, 1)))
        rows = (f"{scan}\t{it[-2::-1] + 'K' if scan == 50 else it}\n" for scan, it in enumerate(peptides, 1))  # The check of ions leaves the last out.
        (mesh.folder / f"run{run}.tsv").write_text("scan\tpeptide\n" + "".join(rows))
        racing = [pool.submit(deposit, run, "liver"), pool.submit(deposit, run, "lung", "--skip-ion-check")]
        won, lost = sorted((it.result() for it in racing), key=lambda it: it[0])
        if won[0] == 0 and "409" in lost[2].stderr:
            decided.append((peptides[0], won, lost))
    need("some races had one winner", decided)
    time.sleep(11)
    wrong = 0
    for peptide, won, lost in decided:
        receipt = json.loads(won[2].stdout.splitlines()[-1])
        status, answer = mesh.search([spectrum_of(peptide)], where={"tissue": [lost[1]]}, min_score=0.99, deadline_ms=5000)
        need("the answer is complete", status == 200 and answer["status"] == "complete")
        if any(hit["deposit"] == receipt["deposit"] for hit in answer["results"][0]["hits"]):
            if not wrong:
                print(f"--tissue {won[1]}: exit 0, {receipt['context']}, {receipt.get('warnings')}\n--tissue {lost[1]}: exit {lost[0]}, {lost[2].stderr}")
            wrong += 1
    print(f"{wrong} of {len(decided)} winners are searched under the context of the command that was refused")
    sys.exit(bool(wrong))
