# S15: A lost disk, an old node or a race can still leave a replacement searched

It was found by the lab's simulation and by reading, as what the fixes of [S1](S1-unfinished-replacement-revives-a-run.md) and [K9](K9-interrupted-replacement-stays-double.md) left. It is open.

## How it shows

Two replacements of one deposit are both searched until a curator withdraws one ([Z3](Z3-abandoned-replacement-erases-a-later-one.md)). The lab reports them. If their marks are lost, withdrawing one does not name the other.
An abandoned replacement that finishes late still withdraws the deposit that it names, even if the curator has sent that one's files again meanwhile and got its old receipt.
A replacement that 0.3.0 accepted is searched if it is recorded just after the withdrawal.
A revival at a node of 0.3.0 can still be withdrawn after its receipt ([Z4](Z4-new-node-withdraws-a-revival.md)). For that, a newer node must have accepted an unfinished replacement with the same digest, and 0.3.0 must publish the revival after that node's last read.
In a lab of four or more nodes, two that have not heard of a withdrawal can publish a replacement. A node of 0.3.0 obeys no mark. [The design](../lines.md#what-stays-open) lists every case.

## Suspected cause

The marks that tie a replacement to its deposit are only in the lab's ledgers, and the directory keeps none. Nothing records in which order a curator sent two uploads.

## Leads

The directory must record them, which needs a new level, as for [S10](S10-lost-disk-forgets-a-barred-file.md).

## Tests

The probe `abandoned_replacement_doubles_the_run` shows the first case, and is expected to fail. The others have not been staged on real processes. These excuses stay in `simulation/lines.rs`:

| Excuse | What it accepts |
|---|---|
| `is_double` | Two live readings, if neither replaces the other and every node reports the pair |
| `may_be_double` | A doubled run with two sets of files, after two ledgers or a lab's only one were lost |
| `has_rivals_in` | After the same loss, a withdrawn run that is searched, if it had two replacements of one deposit |
| `may_have_forgotten_lines` | Any count of live readings, after both a lost disk and a restore of the directory |
| `is_gone` | A withdrawn run's file or context on a disk, after any lost disk |
| `allow_erasing` | The erasure of any reading, once a curator has asked to withdraw its run |

Without the second and the third, 21 of 20,000 schedules fail. Seed 3897 fails even with them. By its trace, a record commits after the withdrawal, and the lab's only disk is then lost with its marks.
