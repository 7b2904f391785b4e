"""api.md: beyond 10,000 retired deposits an answer omits the longer lists, and `GET /v1/retired` gives them. `follow` and a resumed `identify`
must still notice a withdrawal, and must not take the withdrawal of a deposit that they never searched for one."""
import csv, json, sys, tempfile
from pathlib import Path

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.verdict import need, until
from checks.probes.kits.long_service import age

LAB, TRUE, FALSE, OLD = "lab-0000", "LVNELTEFAK", "LVGGELTEFAK", 12_001
with staged("--labs", 1, "--guarded") as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(TRUE, TITLE="patient"))
    (run := Path(scratch, "run.mgf")).write_text("".join(mgf(TRUE, TITLE=number) for number in range(150)))
    follow = lambda: [json.loads(line)["peptide"] for line in mesh.run("follow", query, "--once", "--json").stdout.splitlines()]
    identify = lambda out, *flags: mesh.run("identify", run, "-o", Path(scratch, out), "--parallel", 1, "--require-complete", *flags)
    peptides = lambda out: {row["peptide"] for row in csv.DictReader(Path(scratch, out, "psms.tsv").open(), delimiter="\t")}
    budget = lambda spectra: mesh.run("policy", "budget", spectra, "--lab", LAB)

    def await_counts(deposits, retired):
        def omitted():
            coverage = (mesh.search([spectrum_of(TRUE) | {"mz": [], "intensity": []}])[1] or {}).get("coverage", {"covered": {}})
            stand_in = coverage.get("retired_omitted", {}).get(LAB, {})
            return coverage["covered"].get(LAB) == deposits and stand_in.get("count") == retired and stand_in
        return until(f"{deposits} deposits are covered, and {retired} retired", omitted)

    def deposit_and_withdraw(body, number, name="run.mgf"):
        need("a deposit and a withdrawal", mesh.deposit(0, body.encode(), name) == 201 and mesh.at_lab(0, f"/v1/deposits/{number}", method="DELETE")[0] == 200)

    need("the false entry is saved", mesh.deposit(0, mgf(TRUE, SEQ=FALSE).encode()) == 201)
    age(mesh, mesh.nodes("lab"), 2, OLD, name=0)
    version = await_counts(OLD, OLD - 1)["version"]
    seen = {"follow at first": (follow(), [FALSE])}
    budget(250)
    need("the budget ends the run", identify("run").returncode == 3)
    budget(1_000_000)

    deposit_and_withdraw(mgf(TRUE, SEQ=TRUE), 1)
    await_counts(OLD + 1, OLD)
    whole = call(f"{mesh.layout['gateways'][0]}/v1/retired?lab={LAB}&version={version}", mesh.token(0))[1]
    seen["the earlier list can be had"] = whole == {"retired": list(range(2, OLD + 1))}, True
    seen["follow after the withdrawal"] = follow(), [TRUE]
    resumed = identify("run")
    seen["the resumed run"] = (resumed.returncode, "1 batches are searched again" in resumed.stderr, peptides("run")), (0, True, {TRUE})

    deposit_and_withdraw(mgf(TRUE, SEQ=FALSE, TITLE="again"), OLD + 2, "run.mgf&revive=1")
    await_counts(OLD + 2, OLD + 1)
    again = identify("again", "--as-of", Path(scratch, "run/summary.json"))
    seen["as of that run"] = (again.returncode, "searched again" in again.stderr, "retired deposits since" in again.stderr), (0, False, False)
for what, (found, right) in seen.items():
    print(f"{what}: {found}", "" if found == right else f"but should be {right}")
sys.exit(any(found != right for found, right in seen.values()))
