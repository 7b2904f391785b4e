# TF6: Withdrawing a deposit makes `lab watch` publish the copy that it was holding

Found in 0.5.0 by the tester of the clients.

A run was deposited by hand, and `lab watch` held another conversion of it for its name. After the withdrawal, the watcher deposited that.

## Cause

The watcher compared names only with the lab's list, from which a withdrawal erases them.

## Fix

A deposit's hashes include one of its run's name, under the lab's keys of names. The lab asks the watcher about a removed deposit of the same name, whichever folder or command that came from.

## What it cost

Whoever has a node's disk with its keys can confirm a guess of a withdrawn run's name. A new run with that name is held.

## Tests

- The probe [`watch_forgets_a_withdrawn_runs_name`](../../checks/probes/watch/watch_forgets_a_withdrawn_runs_name.py)
