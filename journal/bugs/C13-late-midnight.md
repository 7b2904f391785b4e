# C13: a day's budget was granted twice by a node whose midnight came late

Found by the testers of 8bd944f.

## How it showed

One node's clock reached midnight before its peer's, and it granted a researcher the new day's budget. It then stopped, and the
peer granted the whole budget again. `checks/probes/access/budget_granted_twice_after_late_midnight.py` shows it.

## Cause

A node kept three days. Once it had those, it dropped what a peer said of any other day, and moved its cursor on, so it never asked again.

## Fix

Beside its own three days, a node keeps the last three that its peers' clocks showed, in its file too. So it knows the day's use even if
the peer stops before this node's midnight. When its own day changes, it also asks every peer for everything again, which covers a
day for which it had no room. A peer's wrong clock still cannot make a node forget a day of its own.

## Tests

`a_node_whose_midnight_comes_late_knows_what_its_peer_has_granted_since` and
`a_peer_whose_clock_runs_wild_takes_no_day_away_and_fills_no_memory`, in `search/tests/search/budgets.rs`.

## Cost

A node holds up to six days' counts in place of three, and reads its peers' counts in full once a day. No format has changed.

## Review

The probe passes. That a node asks its peers again at its own midnight still has no test of its own.
