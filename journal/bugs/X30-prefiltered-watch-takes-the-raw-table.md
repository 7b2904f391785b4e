# X30: `lab watch --prefiltered` took the engine's raw output in place of the filtered table

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

A folder had FragPipe's `psm.tsv` and MSFragger's pepXML. With `--prefiltered` the watcher took the pepXML, and saved the matches that the filter had rejected (WATCH-2).

## Cause

Without a cut no q-values are estimated, so the tables rank alike, and the one with most matches won. That is always the least filtered.

## Fix

With `--prefiltered`, a run whose tables differ in their numbers of matches is held, and the message names two of them. It goes on by itself when only one is left. A table of nothing but decoys does not count. At first it did, and an independent tester found that Percolator's list of decoys then held a run that had been paired before.

To rank by the kind of q-values would not do, since a raw table that states them would win and not be cut. To take the shortest would prefer a summary, such as MaxQuant's `evidence.txt`, and lose matches in silence.

## Tests

`without_a_cut_a_run_is_held_while_its_tables_disagree`, and the probe `prefiltered_watch_takes_the_raw_table`.

## Cost

A folder with all of MaxQuant's or PEAKS's tables must be thinned out by hand. After a restart, the watcher also calls such a run held if it is deposited already. A raw table that settles before the filtered one is there is still taken.
