# B13: commands ended where they should have waited

Found by the testers of 8bd944f.

## How it showed

- `lab watch` exited if its lab was down at the start (`checks/probes/watch/watch_exits_while_lab_is_down.py`).
- `follow` exited when a gateway had not heard of a new lab (`checks/probes/clients/follow_exits_at_lagging_gateway.py`).
- Commands aborted when their output could not grow (`checks/probes/watch/watch_aborts_when_log_is_full.py`).

## Cause

The first request of `lab watch` was made only once. A gateway judged names by its own view, however old, and 400 is final. `println!` panics when it fails.

## Fix

`lab watch` waits for its lab. A gateway that does not know a name reads the directory, and gives 400 only if a read that began after the request lacks the name
too. Otherwise it gives 503. `follow` no longer names labs that have left, and starts a batch afresh if the mesh refuses what it remembers.
A command that cannot print exits with 1, and `lab watch` goes on without its log.

## Tests

`it_waits_for_a_lab_that_is_down_when_it_starts` and `it_goes_on_when_its_log_cannot_grow` in `operating/watched_folder.rs`;
`a_command_whose_output_cannot_grow_fails_in_the_usual_way` in `operating/files.rs`; `a_gateway_that_cannot_read_the_directory_calls_no_name_wrong` in
`federation/selection.rs`; `it_goes_on_when_the_mesh_has_forgotten_a_lab_that_it_searched` in `federation/follow.rs`.

## Cost

A misspelt name takes a round trip to the directory, and gets 503 if the deadline is shorter than that. Such requests can make a gateway read the
directory ten times a second, in place of twice.

## Review

With standard output on a full device, and then standard error too, `lookup`, `search`, `follow`, `status` and `deposit` each exit with 1.
