# K25: A text file that is cut exactly between two entries is saved as whole

It is what is left of [F70](F70-cut-table.md), as its developer recorded. It is [an inherent limit](../../docs/reference/inherent-limits.md).

## How it shows

A copy of an MGF, an MSP or a table ends just after an entry or a row. `deposit` saves what is there, and only the receipt's count tells.

## Cause

These formats have neither a count of their entries nor a mark at their end.

## Tests

There can be none that a fix would pass. The first 100 entries of a longer file are, byte for byte, a sound file of 100 entries, which must be saved.
`a_cut_anywhere_in_xml_or_gzip_is_noticed` covers the formats that can tell.
