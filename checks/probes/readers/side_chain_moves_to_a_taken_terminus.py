"""CLI-2: "A peptide has one canonical name however it was spelt". formats.md moves a mass to the N-terminus only "where the notation cannot tell the two apart".
TMT on the N-terminus and on a first serine, as FragPipe's TMT searches find it, is saved as [TMT6plex][TMT6plex]-S.. from pepXML, FragPipe's and Comet's tables and Sage's notation,
and as [TMT6plex]-S[TMT6plex].. from names. A look-up then leaves out labs that hold it, and a search of distinct peptides has it twice."""
import sys, tempfile
from pathlib import Path
from urllib.parse import urlencode

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

TMT = 229.162932
precursor = lambda bare: round(spectrum_of(bare)["precursor_mz"] + TMT, 5)


def pepxml(bare, at):
    mass = (precursor(bare) - 1.007276) * 2
    return f"""<msms_pipeline_analysis><msms_run_summary base_name="run"><search_summary>
<aminoacid_modification aminoacid="S" massdiff="229.162932" mass="316.194960" variable="Y"/><terminal_modification terminus="N" massdiff="229.162932" mass="230.170757" variable="N" protein_terminus="N"/>
</search_summary><spectrum_query spectrum="run.1.1.2" start_scan="1" assumed_charge="2" precursor_neutral_mass="{mass}"><search_result><search_hit hit_rank="1" peptide="{bare}" protein="P1" calc_neutral_pep_mass="{mass}">
<modification_info mod_nterm_mass="230.170757"><mod_aminoacid_mass position="{at}" mass="316.194960"/></modification_info></search_hit></search_result></spectrum_query></msms_run_summary></msms_pipeline_analysis>\n"""


labelled = lambda bare, tag: f"[{tag}]-" + bare.replace("S", f"S[{tag}]")
TABLES = {
    "names": lambda bare, at: f"scan\tpeptide\n1\t{labelled(bare, 'UNIMOD:737')}\n",
    "pepXML": pepxml,
    "FragPipe": lambda bare, at: f"Spectrum\tPeptide\tAssigned Modifications\nrun.1.1.2\t{bare}\t{at}S(229.1629), N-term(229.1629)\n",
    "Comet": lambda bare, at: f"scan\tpeptide\tmodifications\n1\t{bare}\t1_S_229.162932_n,{at}_V_229.162932\n",
    "Sage": lambda bare, at: f"scannr\tpeptide\n1\t{labelled(bare, '+229.1629')}\n",
}

with staged("--labs", len(TABLES)) as mesh, tempfile.TemporaryDirectory() as scratch:
    def outcome(bare, count):
        run, table = Path(scratch, "run.mgf"), Path(scratch, "table")
        run.write_text(mgf(bare, TITLE="run.1.1.2", SCANS=1, PEPMASS=precursor(bare)))
        for lab, (tool, write) in enumerate(TABLES.items()):
            table.write_text(write(bare, bare.index("S") + 1))
            done = mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", f"lab-{lab:04}")
            need(f"{tool} is deposited without a warning: {done.stderr}", done.returncode == 0 and "warning" not in done.stdout)
            await_count(mesh, f"lab-{lab:04}", count)
        query = [{**spectrum_of(bare), "precursor_mz": precursor(bare)}]
        hits = lambda distinct: mesh.search(query, distinct=distinct, deadline_ms=5000)[1]["results"][0]["hits"]
        print({tool: hit["peptide"] for tool, hit in zip(TABLES, hits("spectrum"))})
        answer = call(mesh.layout["gateways"][0] + "/v1/peptides?" + urlencode({"peptide": labelled(bare, "TMT6plex"), "deadline_ms": 5000}), mesh.token(0))[1]
        print(f"  {answer['status']} look-up of {answer['peptide']}: {len(answer['labs'])} of {len(TABLES)} labs; distinct peptides: {len(hits('peptide'))}")
        return len(answer["labs"]) == len(TABLES) and len(hits("peptide")) == 1

    need("control: with the serine second, all agree", outcome("ASLDEFGHVR", 1))
    sys.exit(not outcome("SALDEFGHVWR", 2))
