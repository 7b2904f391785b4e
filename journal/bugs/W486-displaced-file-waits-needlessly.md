# W486: A deposit that came back from a lost history waited for its curator needlessly

A second look at the limit of [W340](W340-displaced-file-revives-a-run.md) found it.

## What the proof showed, and what it did not

The limit said that a disk is the same with a receipt and without one. That is true, but decides nothing: a node that is sure of the receipt has the same choice between doubling a run and leaving it out.
The proof that holds is about the curator, who may have sent or withdrawn the run in the later history because the first was lost, or may want both. [The limit](../../docs/reference/inherent-limits.md#restores) now says that.

It does not reach two cases, in which the curator had answered the lab's question in the lost history. The file was saved beside another of that history, or it revived a deposit that was withdrawn before the histories parted.
Neither was a further loss. A receipt's number goes to another file only after the directory and every disk that had the record have gone back, and `lab settle --adopt` numbered the file.

## Fix

An upload that is saved with `--beside` or `--revive` leaves a mark for each deposit that it names (`lab/machine/rivals.rs`). The mark is a hash of the two files, of whether that deposit is withdrawn, and of each withdrawal of it.
Since [W495](W495-abandoned-disks-revive-a-run-in-silence.md), a withdrawal has its era. So one that the later history has made or repeated gives another hash, and the deposit stays a rival. A mark that is lost only makes the file wait.

A file still waits if the deposit has no such mark of a withdrawal, unless it was replaced before the histories parted. Release 0.4.0 left none, so its disks are the same whichever history has withdrawn the deposit.

We first remembered in memory which files had lost their numbers together. That mended only the first case, and only until a restart.

## Tests

The scenes of `simulation/answers.rs`. The plan with copies now also checks that no adoption revives a scan without the curator's leave.

Since the fix of [W572](W572-library-is-adopted-beside-its-copy.md), every such file waits for its curator. The scenes now show that none is erased, and that an adoption numbers them.
