# PG1: The table of sightings is barely readable, also on a laptop

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: search `queries/hek293_velos_hcd.mzML.gz`. Click *Which labs have seen this spectrum?* for scan 13 or 18, or *List all labs that have seen these spectra*.

Expected: each lab's name, context and contact can be read.

Got: the column *Lab* is 36 px wide. The name is broken as `lab / -00 / 05`, and the context as `cu / ltu / re / d, / hu / m / an`. A row with a context is 328 px high in a box of 420 px, so fewer than two rows show.
The contact is broken in the same way, and lies beyond the right edge. On a phone only the spectrum's title is in view, and a sliver of the lab. Short titles do not help: `federation/queries.mgf.gz` does it at 1280 px, because one peptide is long.

Cause: in `style.css` the other cells are `nowrap`, while the second and the last have `overflow-wrap: anywhere` and `min-width: 0`. The column of titles also repeats the heading when one spectrum was asked about.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_a_labs_name_is_not_broken_in_the_table_of_sightings`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. Beside a long title, the lab's name takes three lines. Beside a short one it takes one.
