# N6, F656: A node on a thin link costs its lab's coverage

They were found by the promise check, and staged by an independent tester of clients' records.

## How it showed

One node of two got a very thin link, and its peer was idle. With a gateway 120 ms away, 16 to 21 of 4,320 batches lacked the lab as `deadline`.

## Cause

A leaf hedged only on silence, and any frame made the node live again.

## Fix

What a node still owes after 300 ms is [overdue](../slow-paths.md), and is asked of the lab's other node (`search/relay/overdue.rs`).

## Tests

The probe `node_on_a_thin_link_costs_its_lab` then covered the lab in all 4,320 batches. `a_labs_other_node_is_asked_for_what_a_trickling_one_owes` tests the rule.
