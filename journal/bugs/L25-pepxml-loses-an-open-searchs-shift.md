# L25: From an open search's pepXML, a shifted peptide was saved as the plain one

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

A hit with `massdiff="3.9949"` was saved without its kynurenine. The same match in a table was left out.

## Cause

The pepXML reader did not read `massdiff`.

## Fix

It is checked as in a table, if the engine is MSFragger or is not named. Reading it for every engine would drop the true matches of closed searches with a wide tolerance.

## Tests

The probe `open_searchs_pepxml_loses_its_shift` fails without the fix. The crate's test is `an_open_searchs_pepxml_keeps_its_shift`.

## Cost

A closed search by MSFragger with over 20 ppm may need `--column observed_modifications=none`, as its table does. Another engine's shift under 4 Da still passes for the precursor's error, in every format, as in K21.
