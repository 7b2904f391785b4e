# PG3: Two of the page's downloads do not name the missing lab

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: kill lab-0006, and search `queries/hek293_velos_hcd.mzML.gz`. Click *Download as SVG*. Then search for variants with `studies/human_homologues.fasta`, and click *Download all candidates as TSV*.

Expected: each download names lab-0006, as the tables of hits, verdicts, sightings and peptides do.

Got: neither has the lab's name. The picture's caption is "Candidate · ENFSLDWC[Carbamidomethyl]K · partial coverage". The table of variants has no column of status or missing labs, so only its file name, `….partial.variants.tsv`, says that it is partial.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_a_download_names_the_missing_lab`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. The picture and the table of variants lack the lab's name. The table of hits, which is the control, has it.
