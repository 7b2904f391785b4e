# L17: An SDRF's odd accession hid its name from every filter

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

`NT=Nipah virus;AC=NCBITaxon_121791` became `Nipah virus (NCBITaxon_121791)`, which a filter for the name did not find. So it was with a bare number, or an empty accession.

## Cause

The reader put any accession in brackets, but a filter takes only a term out of them.

## Fix

The reader now asks the filter's own rule. It writes an underscore as a colon, drops blanks, and leaves out an accession that is still no term.

## Tests

The probe `sdrfs_accession_hides_its_name_from_filters` fails without the fix. The crate's test is `only_a_term_is_put_beside_a_name`.

## Cost

Earlier deposits keep their text until `lab context --sdrf` is run.
