# F562: a backup that an earlier release wrote can give a receipt's number to another file

Found by the developer who fixed [F353](F353-restore-renumbers-receipts.md), of which it is the rest. A first fix lost other receipts. The second believes neither side.

## How it shows

Under 8bd944f, a leader that was cut off logs a record, while the next leader gives that number to another file. The lab then sends the old leader a `Publish` for the number.
If the directory is restored from that leader's folder, the false record counts as published.

A cut alone is not enough. openraft lets a leader log only for 1.05 s after a majority has answered it, and that majority elects nobody for as long. In eight cuts with the real binary,
the old leader logged the record each time, and never the `Publish`. **Its clock must also stand still or run slow,** as when its machine is frozen.
With that it showed in both of two runs: the receipts `[4, 3]` became `[3, 4]` after a restore under this release.

## Cause

Nothing tells that `Publish` from a true one that a lab's old disk disputes, so the directory's word stood. The old log does not say how far it was committed,
and a ledger says neither which of its records were published nor in which era they got their numbers. So these two histories can leave the same folders:

| | The directory's log ends with | The lab's ledger has | Number 2 belongs to |
|---|---|---|---|
| A leader's tail | Record X as 2, publish 2. Neither was committed | Y as 2, from the next leader | Y |
| A lab's old disk | Record X as 2, publish 2. X got a receipt | Y as 2, from before an earlier loss of both the directory and that disk | X |

Whichever side a rule believes, it breaks a receipt in one of them.

## What was tried

A prototype let the ledger win. After a restore, whatever a lab had published since it was last confirmed was not final until it confirmed again. So a ledger with another record had those dropped,
as F353 does for unpublished ones. Letting only a ledger's *published* records win comes to the same, since an upgrade restarts the node, which then takes all of its records for acknowledged.

| Schedules of the lab's simulation | Failures now | With the prototype |
|---|---|---|
| 6,000 with tails of the earlier release | 119 | 0 |
| 106,000 without tails | Only those six were rerun, and they pass | 6 |

In those six (seeds 15117, 62924, 82444, 85747, 92804 and 95303) a saved deposit was lost or missing from an answer. The two that we traced are the table's second row.
In 92804, an old disk made the directory drop published records whose files had receipts.

So the rule only moves the loss from one rare history to another, and it was not kept. SAV-4's exception for a directory and a lab that both go back could be read to allow that.
But today a published record is never dropped, and the rule would give that up for every mesh that upgrades. It would also need a new format, for replicas to agree on which entries are old.

## Fix

No rule can choose, so none does. A ledger of an earlier release names no era, and a later ledger never overrules a published record by itself. In both cases the lab is `damaged`,
keeps its files and names the number, and its operator settles it by the receipt ([two-histories.md](../two-histories.md)).

## Tests

- `they_do_so_too_if_the_earlier_release_wrote_those_tails`, in the lab's simulation, passes with an operator who goes by the receipts.
- `a_record_that_a_deposed_leader_published_takes_no_receipts_number` stages it, also with a ledger that names no era.
- `checks/probes/upgrades/old_backup_publishes_a_false_record.py` does so with the earlier binary in `SPECTRAMESH_OLD`.
