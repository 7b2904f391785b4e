# Leaks that the documents admitted

0.4.0's documents admitted several leaks under the default settings. An admission is no fix, so each was mended or [proved inherent](../docs/reference/inherent-limits.md).

| Leak | What was done | What lost |
|---|---|---|
| A misspelt block blocked nobody, and exited with 0 | The command looks for each name in the node's log of searches, which now keeps groups too. They are appended to the day's file, where 0.4.0 does not look, so no level is needed | Asking the directory would tell it whom a lab blocks. Counting names that the policy already has would let the second try of a misspelt block exit with 0. A list of names for good would outlast the log's 90 days |
| A USI carried its run's name | The one place where a lab makes a hit leaves out all but public collections, so stored deposits are covered | Dropping them in the readers would have changed entries, and missed old deposits |
| `--no-usi` | The command converts the library, and the flag counts among its sources. So a file that was saved with USIs is another deposit, and the lab asks for `--replace` | With a parameter of the upload, the same bytes would have got the old receipt, and the USIs would have gone on leaving |
| A researcher with no budget left could test peptides against the summary: a leaf covers the lab for a wrong guess, and the lab declines a right one | The signal needs a decline. So a node's first decline of the day takes its summary back from its leaves | Announcing the lab as one that blocks somebody would hide the bins too. But one heavy researcher would then turn off all routing, and every dead lab would make every answer partial |
| `/healthz` showed a peer's address or a disk's error to anybody | Only the node's own machine gets the reason | A token for it would break `lab doctor` and plain probes of health |

The probes block researchers who have never searched, and many expect 0, or take 3 to mean that a node was not told. The harness adds `--ahead` for them, if the binary has it, so their verdicts mean what they did.
The tests in `federation/access.rs`, `follow.rs`, `custody/disks.rs` and `test_web_identity.py` got the flag for the same reason.
