# F232: after a power cut everywhere, small labs are `behind` for over 5 s

This bug is open. It is in 8bd944f too.

## How it showed

In [the promise check](../promise-check.md), seed 6802, all nodes lost their power at once. All 24 nodes of labs dropped files of their indexes, and the last two were searchable again after 6.8 s.
The promise is 5 s, unless a large index is rebuilt. Seeds 4702, 5702 and 5802 had shown the same on starved machines.

A lab of 150,000 spectra is back after 3.6 s on an idle core, and after 11 s beside one busy process. At 8bd944f it took 1.1 s, and over a minute.

## Cause

A layer of under 500,000 spectra is not synced, since it is quickly built again. But the rebuild begins only once the lab has checked its ledger (`catch_up` in `lab/machine/upkeep.rs`),
and a directory that has just started [turns labs away for 2 s](F30-restored-directory-obeys-revoked-keys.md). The cores were 39% idle meanwhile. Then the rebuild runs at niceness 10, against the searches of the labs that are back.

## Fix

None has been tried yet. A small rebuild could run at the ordinary priority, and could begin from the saved ledger.

## Tests

`probes/small_lab_is_behind_after_a_power_cut.py` is expected to fail.
