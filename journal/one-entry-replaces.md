# One entry of the directory decides a replacement

This replaces the design of [lines](lines.md), whose code ends at bdb559a3.

## The problem

In 0.4.0 a replacement was two entries: the new deposit was published, and some node then withdrew the old one. The directory numbered any replacement that it was sent.
So each node had to work out afterwards what the curator had meant, from five kinds of mark and three kinds of note. That left [G31](bugs/G31-replacement-is-searched-beside-its-old-reading.md), [G38](bugs/G38-damaged-ledger-and-restore-erase-a-replacement.md), [G50](bugs/G50-refused-upload-gives-its-context-away.md) and [S15](bugs/S15-replacements-after-a-lost-disk.md) open.

The simulation had let an answer have two readings. When we took that away, 207 of 1,000 schedules failed on the machine of 0.4.0.

## The rules

1. **The record decides.** The directory commits a replacement only if the state against which the node judged it still holds.
2. **The withdrawal follows from the record,** and comes in the step that publishes it.
3. **The record carries the context.** Nothing is saved under a digest that has no number.
4. **A recorded successor wins.** A withdrawal, a retirement or a keeping that comes later is refused, and names it.

`lab/machine/chains/` and `directory/state/commits.rs` have them.

## The condition

| Option | Verdict |
|---|---|
| One counter of edits for each lab, which a node reads first | This was the plan. It needs a new kind of page, and a read before each upload |
| The exact count of records | It needs no state. But a lab that takes 150 plain files a second would never get a replacement through |
| The version of the old deposit's context | Names are erased from the log, so no outcome may depend on one |
| **The counts that the node's ledger has anyway** | Chosen. The count of retirements must be unchanged, and no compared upload may lie beyond the count of records. The directory keeps one number for each lab |

These were judged by reading. A plain upload sends only the first count, so it waits for no other upload.

The plan had corrections raise the counter too. But every deposit with a context writes that once more when two nodes have it, so that needed a second kind of write. It would also have missed a successor which a restore had hidden from the correction.
So one standing rule of inheritance stays: an unpublished replacement takes a higher confirmed version from its predecessor.
A correction outranks the predecessor's version only until that is withdrawn. Nodes erase it at different times, and in the simulation a failed write that built on it undid a later, confirmed one.

## How a record says that it decides

Old records must not withdraw anything by themselves, since 0.3.0 let a mistyped number name another run, and 0.4.0 numbered the replacement of a deposit that had been kept. A provenance can get no new field.
So a new record names its predecessor by a hash of the digest, where an old one has the digest's start. That also ends the trouble with clients that choose digests which begin alike. The last two bytes count how often the predecessor's replacements had been called off, and [those of revivals apart](bugs/W243-withdrawal-misses-a-keeping.md).

The step that publishes and withdraws is a restoration without records. It needed no new entry: from level 17, a restoration makes one revision.

## Why two marks stay

The directory cannot refuse a record that it has lost. Suppose that a replacement is recorded, a restore loses that, the curator withdraws the run, and the disk with the record turns up.
The mirror image is a withdrawal that was never confirmed, and a replacement that got its receipt after the restore. One mark cannot tell the two apart.

So a withdrawal first **closes** the link, and the directory refuses a closed link. Once two nodes and the directory have that, and a read shows no such record, it **ends** the link. Only an ended link withdraws a record. Keeping a deposit and retiring one do the same.

If the directory and all the disks go back and then forward again, both histories may have been confirmed. The ended link then wins against a record that the directory has not published.

## What failed on the way

| Draft | What happened |
|---|---|
| A first context was signed by its node | Two uploads of one file at one node gave two contexts the same version: 1 of 600 schedules. It is now signed by its hash |
| A commit of a recorded digest returned its number | The node took its own context for the record's, and then overwrote the directory's as lost: 1 of 600. Such a commit is now outdated, so the node reads the record |
| A lab named its retirements together with the deposits that it had indexed | A node that had yet to index the replacement answered with neither reading: 2 of 6,000. It now leaves such a pin to the directory |
| A withdrawal that a replacement had overtaken was refused, and recorded all the same | The promise check saw 13 short spells with neither reading, which the simulation had excused. The directory now leaves it to the publication |
| An unnumbered file of the same sources was finished before the next upload was judged | It would have appeared without its context. It is now erased, once no request can be at work on it |

## What it gave

Of 60,000 new schedules, none lost, revived or doubled a deposit, and [six failed otherwise](bugs/W131-rare-schedules-do-not-recover.md). We had aimed at a million.

We had also expected much less code. The lab lost 1,790 lines and gained 1,651, since the replacements of earlier releases must still be understood. The typed marks then added 318.

## Typed marks

0.4.0 kept its marks among the withdrawn files, as digests that no file has. The ledger now has them apart, as an `enum` (`lab/machine/marks/`), and from level 17 its file has a line such as `mark closed 7f…` for each. A node rewrites its file once when it reaches that level.

Peers and the directory still get each mark packed into 32 bytes, since a lab may keep a node of 0.4.0 at level 17. Seven of that release's kinds hide kind and subject in one hash, so they stay opaque and can only be asked for.

A tester found that a node which restarted forgot that a peer ran 0.4.0, and took a replacement while that was down. A lab of several nodes now replaces only with the mark `upgraded`, which a node leaves once it has heard all its peers at level 17.
A node of 0.4.0 that joins after that holds up replacements only once it has answered.
