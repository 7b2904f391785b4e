# F232: after a power cut everywhere, small labs were `behind` for over 5 s

Found by the promise check.

It is in 8bd944f too.

## How it showed

In [the promise check](../promise-check.md), seed 6802, all nodes lost their power at once. All 24 nodes of labs dropped files of their indexes, and the last two were searchable again after 6.8 s.
The promise is 5 s, unless a large index is rebuilt. Seeds 4702, 5702 and 5802 had shown the same on starved machines.

A lab of 150,000 spectra was back after 3.6 s on an idle core, and after 11 s beside one busy process. At 8bd944f it took 1.1 s, and over a minute.

## Cause

A layer of under 500,000 spectra is not synced, since it is quickly built again. But the rebuild began only once the lab had checked its ledger (`catch_up` in `lab/machine/upkeep.rs`),
and a directory that has just started [turns labs away for 2 s](F30-restored-directory-obeys-revoked-keys.md). The cores were 39% idle meanwhile. Then the rebuild ran at niceness 10, against the searches of the labs that were back.

## Fix

A node that starts now builds its index from its saved ledger at once, if its log has every file. That index is treated like one that was never lost: it is not searched until the ledger has been checked,
and it is dropped if the directory disagrees. A rebuild of under 500,000 spectra runs at the ordinary priority (`lab/driver/effects.rs`).

## Tests

`crates/lab/tests/lab/lost_index.rs` fails without the early start. `checks/probes/coverage/small_lab_is_behind_after_a_power_cut.py` is the only test of the priority. It now gives 2.3 s on an idle core, and 2.8 s beside a busy process.

## Cost

Where labs share a machine, a small rebuild takes its full share of up to eight cores from the others' searches, for about 3 s of processor time at most.
A node may index a deposit that was withdrawn while it was down, and then erases it as it does from any other index.

## Review

A node of three lost its index four times, and each time missed a withdrawal while it was down. Twice it started before the directory.
No answer that covered the lab had a withdrawn hit or lacked a kept one, and 14 s later no file of that node held a withdrawn peptide. The probe passes.
