# C2: one lab filled every replica's memory and disk

Found by the testers of 8bd944f.

## How it showed

120 calls of 16 KB, refused or accepted, took 700 MB at each replica. After 2,000 calls with long lists of retirements, a replica that had
been down never caught up. The probes are `checks/probes/floods/lab_fills_every_replica.py`, `checks/probes/floods/one_lab_fills_the_directorys_log.py` and
`checks/probes/floods/lab_makes_log_unsendable.py`.

## Cause

Each of a restoration's 128 deposits could carry bins of its own, and decoding turned 90 bytes of runs into 48 KB. The log was cut by its
count of entries alone, and nothing limited how fast a lab added to it. An entry's weight left its lists of numbers out, so the leader
packed more into a message than a replica would take.

## Fix

- Decoding never makes bins larger. Runs are spelt out when they are used.
- A restoration whose deposits have bins is refused before it is logged. No honest lab sends one. An old log that holds one still applies it.
- An entry's weight covers all that it holds.
- A lab pays for each change by its weight, at 4 MiB a second, before the change is logged. A lab in debt waits, and is not refused.
- A replica takes a snapshot when its log weighs 120 MB, and keeps the later half.

## Tests

- `bins_grow_no_larger_by_being_decoded_and_are_plain_once_used` in `spectra`.
- In `directory`: `a_restoration_with_bins_in_its_deposits_is_never_logged`, `no_change_of_a_lab_is_larger_than_its_weight`,
  `a_lab_that_writes_much_is_slowed_and_never_refused` and `a_few_large_entries_bring_a_snapshot_and_a_replica_that_was_away_catches_up`.

## Cost

A lab restores at most about 10,000 records a second, if their names are the longest. No format changed.

## Review

The three probes still stage their scenes after the wire version changed, and pass. By reading, a lab's other requests that reach the log are small,
or are logged only once.
