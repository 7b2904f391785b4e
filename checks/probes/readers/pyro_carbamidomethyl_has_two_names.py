"""CLI-2: "A peptide has one canonical name however it was spelt". A first, carbamidomethylated cysteine that has lost ammonia is searched as a fixed +57.021 and a variable -17.027.
The same match is saved as [Pyro-carbamidomethyl]-C.. from pepXML, which gives the residue's whole mass, and as [Ammonia-loss]-C[Carbamidomethyl].. from a table or a PIN."""
import sys, tempfile
from pathlib import Path
from urllib.parse import urlencode

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

RESIDUES["C"] = 103.009185
LOSS, CAM = -17.026549, 57.021464
pepxml = lambda bare, mass: (f'<msms_pipeline_analysis><msms_run_summary base_name="run"><spectrum_query spectrum="run.1.1.2" start_scan="1" assumed_charge="2"><search_result><search_hit hit_rank="1" peptide="{bare}" protein="P1">'
                             f'<modification_info><mod_aminoacid_mass position="1" mass="{mass:.6f}"/></modification_info></search_hit></search_result></spectrum_query></msms_run_summary></msms_pipeline_analysis>\n')

with staged("--labs", 3) as mesh, tempfile.TemporaryDirectory() as scratch:
    def outcome(bare, fixed, count):
        tables = {"pepXML": pepxml(bare, RESIDUES[bare[0]] + fixed + LOSS),
                  "Comet's table": f"scan\tpeptide\tmodifications\n1\t{bare}\t{f'1_S_{fixed},' * bool(fixed)}1_V_{LOSS}\n",
                  "PIN": f"SpecId\tLabel\tScanNr\tPeptide\tProteins\nrun_1_2_1\t1\t1\tK.{bare[0]}[-17.0265]{bare[1:]}.A\tP1\n"}
        run, table = Path(scratch, "run.mgf"), Path(scratch, "table")
        query = {**spectrum_of(bare), "precursor_mz": round(spectrum_of(bare)["precursor_mz"] + (fixed + LOSS) / 2, 5)}
        run.write_text(mgf(bare, SCANS=1, PEPMASS=query["precursor_mz"]))
        for lab, (tool, text) in enumerate(tables.items()):
            table.write_text(text)
            flags = ["--fixed-modification", "Carbamidomethyl@C"] * (tool == "PIN")
            done = mesh.run("deposit", run, "--identifications", table, "--prefiltered", *flags, "--lab", f"lab-{lab:04}")
            need(f"{tool} is deposited: {done.stderr}", done.returncode == 0)
            await_count(mesh, f"lab-{lab:04}", count)
        hits = mesh.search([query], distinct="spectrum", deadline_ms=5000)[1]["results"][0]["hits"]
        answer = call(mesh.layout["gateways"][0] + "/v1/peptides?" + urlencode({"peptide": hits[0]["peptide"], "deadline_ms": 5000}), mesh.token(0))[1]
        print({tool: hit["peptide"] for tool, hit in zip(tables, hits)}, f"a {answer['status']} look-up names {len(answer['labs'])} of 3 labs")
        return len(answer["labs"]) == 3

    need("control: the same loss from a glutamine has one name", outcome("QALDEFGHVR", 0, 1))
    sys.exit(not outcome("CALDEFGHVWR", CAM, 2))
