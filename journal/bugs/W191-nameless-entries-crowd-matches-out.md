# W191: Stored entries that name no peptide can crowd a match out of the ten hits

It is what is left after such entries became faulty. It is open.

## How it shows

A lab deposited unidentified spectra under names such as `X[INFO:17]`, with 0.4.0 or earlier. Each is a peptide of its own, so ten of them fill an answer. `identify` ignores them, but never sees the true match at another lab.
In a trial with real spectra, 16 of 41 confident matches were left. `identify` warns, and names the lab for `--exclude-labs`.

## Cause

A search is exact over every stored entry, and a guarded lab gives only ten peptides.

## Leads

| Option | Why it is not built |
|---|---|
| Leaves drop such hits | `search` would no longer be exact over that lab |
| `identify` searches a crowded spectrum again without those labs, and merges | The command and the gateway's endpoint would each need it, the second within one deadline |
| Such entries become unidentified spectra, which no search returns | This is the cure. It needs labs to hold unidentified spectra, and a migration of these entries |

## Tests

`nameless_entries_crowd_matches_out.py` is expected to fail, and its control to pass.
