# A lab of several nodes

## The problem

A lab's spectra have no copy outside the lab, so only the lab's own machines can cover for one that is
down, hot or has lost its disk. With R nodes, a receipt must mean two disks; R = 2 refuses deposits with
one node down and R = 3 does not; and with no directory, a node may speak for the lab only if no deposit
was acknowledged behind its back.

## No leader

Raft within each lab was the obvious design, and was not built. It cannot do R = 2 with either node
alone answering, it would need the directory's whole defence against old disks a second time, and it would
order what the directory orders already. A deposit is an immutable file named by its digest
([deposit-log.md](deposit-log.md)), so copies cannot conflict. Any node takes a deposit:

1. It stages the file, and offers it to all its peers at once.
2. When the first has verified, indexed and synced it, the node has it recorded.
3. It tells all peers the record, and when the first has heard, gives the receipt.

Peers also compare records once a second, which mends a missed step 3. A node that has a record and not
the file fetches it; that is all there is to refilling. A node that has a file and, after 10 s, no record
goes through the steps itself.

A refused deposit is never deleted. The first sketch deleted it when no peer took a copy, but by then a
peer may be counting that very file as *its* second disk. Instead a node asks for a live peer before it
reads an upload, so that few refused deposits exist, and takes no more while 64 are unsettled.

## Vouching without a directory

Step 3's wait is there for this. Three rules were weighed, on paper:

| A node vouches if | Trouble |
|---|---|
| it has heard from all its peers lately | One node down, and the lab is missing |
| no node of a quorum has an unnumbered file | Every deposit tried during the outage leaves one, and silences the lab until the end |
| a second node knew each number before its receipt, and it has heard from R - 2 peers | One more round trip within the lab for each deposit |

The third was built. The numbers then have a write quorum of two, and any R - 1 nodes meet it. The
argument is at the top of `crates/lab/src/machine/lease.rs`. It rests on memory and the directory,
never on a disk: a node that restarted counts only once it has read the directory again. A peer's word
lasts 4 s from before the question was sent, by the monotonic clock *and* the wall clock, for the first
stands still in a suspended machine and the second can be set back.

One refinement was dropped as unsound: to go on vouching for a second or two after hearing of a deposit
that is not yet installed. A node that wakes from a long pause hears of old deposits as if they were new.
A sound form of it came later ([faults.md](faults.md#three-seeds-under-the-floor)). It dates the *old* count, by the time at which the peers were
asked, and vouches for it until 8 s after that. A pause only makes that time older.

With the copy to a peer and step 3 removed, and no witness required, five of the six tests that
`crates/cli/tests/custody/replicas.rs` then had failed.

## Measurements

At df1b179, on one busy 32-core machine (load about 70): 40 deposits of 1,283 real spectra (3.2 MB), sent
to each node in turn. Milliseconds, median and worst.

| Nodes | Until the receipt, `lan` | Until the receipt, `global` | From the receipt until every node has it searchable |
|---|---|---|---|
| 1 | 26, 37 | 158, 167 | - |
| 2 | 43, 57 | 502, 891 | 2, 10 |
| 3 | 31, 41 | 157, 524 | 2, 16 |

Each row is another mesh, with its own directory leader. The spread on `global` is probably the record's
way between regions, and was not looked into. The last column is the worse of the two networks.

An emptied node of a lab with 2 million spectra (291 MB) refilled from its peer and was healthy in 5.6, 5.8
and 6.8 s, against 4.6 to 6.5 s to rebuild the index alone.

`chaos` for 90 s each, seed 7101 with `--lab-replicas 2` and seed 7102 with `--lab-replicas 3 --wan global`:
248 faults, no violation, and 100% and 99% of the deposits to healthy labs acknowledged.

## What went wrong, and what is weak

- The upkeep was one loop: read the directory, catch up, settle. Reading the code again showed that a node
  cut off from the directory would sit in a 5 s call while it had both the file and the record of a new
  deposit from its peer. It is three tasks now (ccf43d8).
- If a record committed, its reply was lost and the directory then lost its majority, gateways expected a
  deposit whose number the lab did not know, and the lab was `behind` for the whole outage: 5 s in seed 7102,
  13 s in an independent audit. We first wrote that down as an exception to the promise, which was wrong, for
  it can be cured. The lab must not guess that the number is its one unsettled file's: a record sent before
  its last restart, for a file since lost, can commit late. Digests in every pin would cost every batch. So
  gateways keep half the digest of each lab's 64 latest deposits (1.3 KB a lab), and send them, with the
  retirements, at most once a second to a lab that an answer lists as behind or damaged. The answer that
  prompts a reminder still lacks the lab. With this (de7adaa), seed 7102 had 8 batches that lacked a healthy
  lab where it had 56, though on a quieter machine and with other changes between; it and seeds 7104 and 7105
  gave 356 faults and no violation.
- A file is parsed once, but every node indexes it, so R nodes cost R times the indexing.
- The lists of peers are trusted. A node that believes the lab smaller than it is would vouch too readily.
