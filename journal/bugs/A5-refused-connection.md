# A5: a withdrawal got 200, and the lab's other node went on giving the hits

Found by the testers of 8bd944f.

## How it showed

A lab had two nodes, and a firewall that rejects connections cut one off together with a gateway. A withdrawal at the other
node got 200, and that gateway gave the deposit's hits for as long as the cut lasted. A departure did the same.
`checks/probes/removals/rejecting_firewall_keeps_withdrawn_hits.py` and `checks/probes/removals/withdrawal_confirmed_across_rejecting_firewall.py` show it.

## Cause

A node took a refused connection for proof that its peer's process had stopped, and then confirmed a removal alone. A firewall,
a tunnel or a port forwarder refuses connections too. The simulation could not see this, since its cuts were all silent.

## Fix

There is no such thing as a stopped peer any more. A removal is confirmed only when a second node has saved it. Without one it is
still recorded in the node's ledger and in the directory, and the curator gets a 503 that says so. `spectramesh withdraw` now
goes on to its other deposits after such a refusal, so that all of them are recorded, and fails at the end.

## Tests

- In the simulation, half of the nodes now stand behind a firewall that rejects, and a confirmed removal must be on two disks.
  A removal that was only recorded must still hold if the other node was stopped all the while, as it had to before.
- `removals_are_recorded_but_not_confirmed_while_the_other_nodes_port_is_closed`, in `custody/withdrawing.rs`.

These tests were wrong, because they required 200 with the only peer killed. They now require the 503 that says "recorded",
and check the removal afterwards exactly as before:

- `a_node_that_was_down_erases_a_withdrawn_deposit_and_refills_its_peer_without_it` and
  `a_withdrawal_that_one_node_of_two_missed_outlasts_a_restore`, in `custody/withdrawing.rs`;
- seven cases in `checks/audit/removals/curator.py`, and the scene `withdrawal` in `checks/audit/control.py`.

## Cost

A lab of two nodes confirms no withdrawal or departure while one node is down, just as it takes no deposit. The hits stop all the same.

## Review

Both probes pass. The changed tests were wrong as they stood, and the new ones are as strict: they refuse a 200, and check the removal as before.

The fix had one bad effect. With the other node down, `withdraw` waited out `--retry-for` on each deposit before it sent the next, so the
twentieth kept its hits for ten minutes. It now sends each once, and only then waits for those that are not confirmed. The test is
`no_withdrawal_waits_for_the_confirmation_of_another`, in `custody/withdrawing.rs`.
