# W486: A deposit that comes back from a lost history can wait for its curator needlessly

It is open in part. A second look at the limit of [W340](W340-displaced-file-revives-a-run.md) found it.

## What the proof showed, and what it did not

The limit said that a disk is the same with a receipt and without one. That is true, but decides nothing: a node that is sure of the receipt has the same choice between doubling a run and leaving it out.
The proof that holds is about the curator, who may have sent or withdrawn the run in the later history because the first was lost, or may want both. [The limit](../../docs/reference/inherent-limits.md#restores) now says that.

It does not reach two cases, in which the curator had answered the lab's question in the lost history:

| The file stays set aside, although | The node would have to know |
|---|---|
| It was saved beside another file of the same lost history, which has been adopted first | That the two were in one ledger. **A node now remembers that until it stops,** so this is left only if it restarts between giving up their numbers and adopting both |
| It revived a deposit that was withdrawn before the histories parted | When that withdrawal was made. One that the later history has made by itself leaves the same marks |

## Why it is no further loss

A receipt's number goes to another file only after the directory and every disk that had the record have gone back. The lab is then `damaged` until its curator accepts that loss, unless [the tips went back too](K56-loss-that-no-gateway-saw.md).
The simulation checks both, and found [W484](W484-lab-is-confirmed-before-its-loss.md) there. So this is about how a deposit that was lost comes back: `lab deposits` lists it, and `lab settle --adopt` numbers it.

## What would mend it

A mark for each answer to a question, and the era of each withdrawal. We left that out, since a mistake in it would revive a withdrawn run.

## Tests

`files_that_stood_side_by_side_in_a_lost_history_are_both_adopted` and `files_of_two_lost_histories_do_not_double_each_other` check the first case.
`a_file_that_has_lost_its_number_is_adopted_beside_a_copy_and_kept_if_it_has_revived_one` stages the second case, and requires only that the file is kept and not searched.
