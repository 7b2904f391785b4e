"""CLIENT-9: a flag that cannot be obeyed is an error. FILE-8: only matches within --max-q are deposited.

--column is ignored in silence for pepXML and mzIdentML, so matches that fail the named q-value are deposited."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

CONTROL = "control" in sys.argv
PEPTIDES = [peptide_number(number) for number in range(1030, 1034)]
MATCHES = [(scan, it, 0.001, 0.5 if scan == 4 else 0.001) for scan, it in enumerate(PEPTIDES, 1)]
QUERY = ('<spectrum_query spectrum="run.{0}.{0}.2" start_scan="{0}" assumed_charge="2"><search_result>'
         '<search_hit hit_rank="1" peptide="{1}" protein="P1"><search_score name="q-value" value="{2}"/>'
         '<search_score name="rescored_fdr" value="{3}"/></search_hit></search_result></spectrum_query>')
XML = ['<?xml version="1.0"?>', '<msms_pipeline_analysis><msms_run_summary base_name="run">',
       *(QUERY.format(*it) for it in MATCHES), "</msms_run_summary></msms_pipeline_analysis>"]
ROWS = [("scan", "peptide", "q-value", "rescored_fdr"), *MATCHES] if CONTROL else [(line,) for line in XML]
with staged("--labs", 1) as mesh:
    saved = is_saved(mesh, run_of(PEPTIDES), ROWS, "--column", "q_value=rescored_fdr")
    need("the control is saved", saved or not CONTROL)
    print("the match at 0.5 is saved as", poor := saved and saved_as(mesh, PEPTIDES[3]))
sys.exit(bool(poor))
