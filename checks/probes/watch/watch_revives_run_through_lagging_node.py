"""searching.md: once a deposit that `lab watch` made is withdrawn, "it never deposits that run again, even with another table".
`lab watch` asks one node for its list of withdrawals, and that list may be old. With one node of three cut off, the withdrawal is
confirmed by the other two; the run's table then changes, and `lab watch` publishes the withdrawn spectra again."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import answering, hits_of, start_watch
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    lab, log = mesh.layout["labs"][0], Path(scratch, "log")
    start_watch(mesh, folder, log, "--settle", 1)

    def comes_back(run, seed, fault, patience):
        peptides = [peptide_number(seed), peptide_number(seed + 1)]
        table = lambda rows: "scan\tpeptide\tq-value\n" + "".join(f"{scan}\t{peptides[scan - 1]}\t0\n" for scan in rows)
        Path(folder, f"{run}.tsv").write_text(table([1]))
        Path(folder, f"{run}.mgf").write_text("".join(mgf(peptide, SCANS=scan) for scan, peptide in enumerate(peptides, 1)))
        answering(60, lambda: hits_of(mesh, peptides[0]), Path(folder, f"{run}.mgf"))
        number = until("the run is deposited", lambda: hits_of(mesh, peptides[0]))[0]["deposit"]
        fault()
        status = until("it is withdrawn", lambda: call(f"{lab['deposit_urls'][1]}/v1/deposits/{number}", lab["token"], method="DELETE")[0] == 200)
        until("its hits stop", lambda: not hits_of(mesh, peptides[0]))
        Path(folder, f"{run}.tsv").write_text(table([1, 2]))  # as after a second search of the run
        return within(patience, lambda: hits_of(mesh, peptides[0]))

    def isolate_first_node():
        first = mesh.nodes("lab")[0]["name"]
        cut_off(mesh, [first], [node["name"] for node in mesh.layout["nodes"] if node["name"] != first])
        time.sleep(2)

    print("control, with no fault; hits of the withdrawn run:", control := comes_back("patient1", 10, lambda: time.sleep(1), 8))
    need("the control holds", not control)
    print("with one node of three cut off; hits of the withdrawn run:", found := comes_back("patient2", 20, isolate_first_node, 45))
    print(log.read_text().replace(scratch, ""))
sys.exit(bool(found))
