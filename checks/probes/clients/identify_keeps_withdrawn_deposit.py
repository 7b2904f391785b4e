"""identifying.md: "At the end the command checks whether a deposit that it searched has been withdrawn meanwhile". That check sees no withdrawal of a lab
that is missing from it. A lab withdraws a deposit, and then blocks the researcher, or is down and has blocked anybody. The resumed run reports the withdrawn spectra,
with that lab as covered and no deposit as retired."""
import csv, json, sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need, until


def resumed_run(fault):
    """How many confident rows come from the withdrawn deposit, without a word."""
    with staged("--labs", 2, "--guarded") as mesh, tempfile.TemporaryDirectory() as scratch:
        (run := Path(scratch, "run.mgf")).write_text("".join(mgf(peptide_number(number), TITLE=number) for number in range(100)))
        identify = lambda: mesh.run("identify", run, "-o", Path(scratch, "out"))
        need("the deposit is saved", mesh.deposit(0, library(range(100)).encode()) == 201)
        await_count(mesh, "lab-0000", 1)
        # A file that cannot be written stands in for an interruption after the last batch.
        (obstacle := Path(scratch, "out/psms.tsv")).mkdir(parents=True)
        need("the run is left unfinished", identify().returncode == 1 and Path(scratch, "out/unfinished.jsonl").exists())
        obstacle.rmdir()
        need("the deposit is withdrawn", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
        until("its hits stop", lambda: not hits_of(mesh, peptide_number(0)))
        fault(mesh)
        time.sleep(10)
        if (done := identify()).returncode:
            print(f"  exit {done.returncode}")
            return 0
        summary = json.loads(Path(scratch, "out/summary.json").read_text())
        rows = [row for row in csv.DictReader(Path(scratch, "out/psms.tsv").open(), delimiter="\t") if row["confident"] == "true"]
        print(f"  exit {done.returncode}, {summary['status']}, {summary['coverage']}, {len(rows)} confident rows from the withdrawn deposit")
        return len(rows) if summary["status"] == "complete" and not summary["warnings"] and "warning" not in done.stderr else 0


def blocks_somebody_and_dies(mesh):
    need("the policy is changed", mesh.run("policy", "block", "mallory", "--lab", "lab-0000").returncode == 0)
    time.sleep(1)
    mesh.kill(mesh.nodes("lab")[0])


print("control, with no fault:")
need("the control holds", not resumed_run(lambda mesh: None))
print("the lab, which blocks nobody, is down:")
rows = resumed_run(lambda mesh: mesh.kill(mesh.nodes("lab")[0]))
print("the lab, which blocks somebody else, is down:")
rows += resumed_run(blocks_somebody_and_dies)
print("the lab has blocked the researcher:")
rows += resumed_run(lambda mesh: mesh.run("policy", "block", "researcher-0000", "--lab", "lab-0000"))
sys.exit(bool(rows))
