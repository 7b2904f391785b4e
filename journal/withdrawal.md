# Taking a deposit back

## The problem

Tried as a new user would, a file named after a patient could not be taken back. Only the administrator could retire it, and
that erased nothing. On a mesh of release 0.1 with a lab of two nodes, `grep` found the name in six files: both deposit logs, the
lab's process log, and the Raft log of all three replicas.

## A withdrawal is a retirement, and then an erasure

Pins, `coverage.retired` and the argument for freshness already dealt with retirements, so hits stop by the same means. The
directory notes which retirements are withdrawals. We kept the two apart because `admin retire` is for deposits that seem lost: an
administrator's mistake must not destroy a lab's only copy.

Erasing is a standing rule and not an event. After every change to its log or index, a node removes whatever it holds of a
withdrawn digest. That one rule covers an old disk, a crash in the middle, and a copy that was on its way from a peer. A node that
starts applies it before it answers, and sends no file to a peer before it has read the directory.

On a machine of 8 cores, with a search every 50 ms, timed from the `DELETE`:

| Lab | Last hit | Erased | Answers that were not complete |
|---|---|---|---|
| 100,000 spectra, and then two deposits of one | 1.0 to 1.4 s | 9.1 s | 0 of 501 |
| 20 million, three times | 1.1 to 1.4 s | 57 to 61 s | 0 of 3,257 |

The large lab rewrites the layer that holds the deposit, on one core and a range of precursors at a time, so its peak memory was
4% above its steady 3.1 GB. A larger or a busy lab was not timed.

## Staying covered

A lab answered only for pins with exactly its own count of retirements. That was harmless when gateways heard first. Now the lab
hears first, and would have been `behind` for about 1.5 s after each withdrawal. So it keeps the deposit for a while, and searches
whichever state a batch is pinned to.

Our first guess for that while was 4 s, and `chaos` showed it wrong. A view lasts 8 s, and a gateway that had lost the directory
went on to list each lab that withdrew anything as `behind`: all 15, in one cut of 14 s. The lab now waits 9 s, and after that tells
such a gateway of its retirements itself, as it does of its deposits.

## Two nodes, one of them silent

| Rule | Trouble |
|---|---|
| Confirm once the directory has it | A peer that is cut off could go on vouching for the deposit, to a gateway that is cut off too |
| Need a second node, as deposits do | With one node of two down, nothing can be taken back |
| **Need a second node, or one whose port refuses connections** | A paused peer gives 503, though the withdrawal is recorded |

A stopped node reads the directory before it vouches again, so we thought it as good as told. But that directory may be a backup. With
the first node down, the second confirmed it, and 30 of 30 `complete` answers held the withdrawn spectrum. The second node cannot tell this
from a power cut that stopped both at once, so something had to give:

| Cure | Price |
|---|---|
| Refuse a withdrawal while one node of two is stopped | Curators meet it at every repair of a machine, and the API has promised 200 |
| **A node of two that has just started confirms a restarted directory only with the other** | The lab is missing if the directory's majority and one node restart while the other stays down |

The second needs three faults at once, and the operator can end it by starting the absent node on an empty disk. In a lab of three or
more, a stopped node no longer stands in for a second disk. A firewall that rejects connections looks like a stopped node, which remains
this rule's weak point.

## What a restore showed

- **A gateway's hint retired a new deposit.** The directory and a lab went back to a backup, and number 2 was given again. A gateway
  remembered that the old 2 was retired, told the lab so, and the lab recorded that in the directory. We had written that all in a hint
  "stays true however late it arrives". Now a hint's retirements never enter the ledger. The lab answers batches that are pinned to them
  until it next reads the directory, and ignores a hint of another era. Ignoring them all was simpler, but left
  the lab `behind` for a whole outage, which [hints were made to cure](lab-replicas.md). The nodes of a lab told each other of retirements by number
  too, and now use digests.
- **A restart after a withdrawal** kept a lab of 5 million spectra missing for 16.0 s, where a plain one took 0.3 s. The node rewrote
  its index before it answered. Searches leave a retired deposit out anyway, so only a small index is still rewritten first.
- **The 9 s were counted for one withdrawal at a time,** so a second one that came a moment later waited 18 s.

## Names

| Option | Trouble |
|---|---|
| Send no name | A lab that has lost its disk can show only digests |
| Keep a list of names beside the node's configuration | A second store that grows, must be backed up, and must be erased from |
| A key for the whole lab | Somebody must carry it to each node |
| **A key derived from each node's private key** | A node with a new key cannot read the old names |

The last needs nothing from the operator, and works for labs that joined under release 0.1. Peers tell each other their keys. At each
start a node sends again the names that it cannot read, from the files that it holds. That mends a new key, and also replaces the
plain names of release 0.1, which replicas drop when they first open their files. A short name takes 60 bytes.

The lab can still decrypt a withdrawn name, so replicas erase even that. Cutting Raft's log short would have sent a whole snapshot to
every replica that lags, after each withdrawal. Instead each replica blanks the name in its own copy of the entry, and takes a
snapshot. The entries then differ between replicas for a moment, and the states do not, for the withdrawal erases the same name.

Process logs cannot be erased from, so nodes no longer write names there, nor the text of a refusal, which quoted the file.

## Leaving

A lab that leaves is dropped from the members, and its certificates are not revoked. Revoking would cut the connection that the reply
must travel on, and the curator could then never learn that it had worked. The administrator can still revoke it.
