# F114: a gateway that is frozen with all its aggregators and the whole directory answers from its old view

Found by the reviewer of an earlier fix.

## How it showed

The review of [A15](A15-frozen-gateway.md) put the gateway, the aggregators and all the directory's replicas on one machine, and a lab on another. That machine was frozen for 14 s, clocks too,
just after the lab had acknowledged a deposit. A query that was sent 13 s later waited for it to wake, and its answer covered the lab and lacked the deposit.

## Cause

The gateway took the mesh for one machine if its witnesses and the directory were all on its own, and then believed those witnesses. No deposit can be made while the directory is frozen,
but those of the last half second were not in the view yet, and stayed out of it until the gateway's next read.

## Fix

A mesh that is frozen whole cannot tell a request that comes 14 s after a receipt from one that comes at once. So no clock can help, and an answer must have every deposit that was acknowledged before its request came.

- While no witness is on another machine, a batch waits for a read of the directory that began after it came (`node/gateway/directory_reads.rs`). Reads are numbered, and not timed.
  Such a read goes into the view at once. A lab may then be `behind` its new pin for a moment, so the batch is asked again for it, up to three times.
- If the directory does not answer in a third of the batch's time, or in a second, the labs must vouch. A gateway does not wait for a directory that has been silent for that long already.
- A lab that vouches used to excuse a pin which was complete 8 s ago by its own clocks. It now excuses nothing at first, and says what it has. The batch is then asked again with those pins (`search/gateway/next_try.rs`),
  and only what came after them is excused. That holds in every mesh, so it also covers a lab that is frozen with its leaf, which [F75](F75-frozen-lab-vouches.md) had left.

The directory no longer says which machine it is on. What was left is [F140](F140-two-frozen-machines.md), whose fix made that read the rule in every mesh, and removed the witnesses.

## Tests

`a_mesh_on_one_machine_covers_no_lab_without_its_latest_deposit` in `crates/cli/tests/federation/outage.rs` searches right after each receipt, with and without a directory.
The last three tests of `crates/search/tests/search/cut_off_gateway.rs` have the rules for asking again. `checks/probes/freshness/frozen_hub_rules_lab_out.py` is the first scene, and `checks/probes/freshness/frozen_mesh_rules_lab_out.py` freezes the lab too.

`labs_must_vouch_if_the_directory_is_elsewhere_and_no_witness_is` had the rule that was too weak, and has given way to `witnesses_on_the_same_machine_are_never_enough`.

## Cost

- With no aggregator on another machine, a batch waits for up to two reads of the directory, which are at least 20 ms apart. A busy gateway then reads 50 times a second, where it read twice.
  While the directory elects a leader, no lab is ruled out. A mesh with aggregators on two machines pays none of this, and the sites of a simulated WAN count as machines.
- A batch that meets a new deposit or withdrawal while labs must vouch is searched twice. That lab is missing if there is no time for it, or while it has yet to index a deposit that it has published.
- A node of three that has lost both peers stops vouching after 4 s, where it took 8.
- The wire version is 7, and the search protocol 15.

## Review

The test with a real mesh fails when a batch does not wait for its read, and also when labs excuse a pin at the first try. The probes of [D10](D10-withdrawals-hid-a-healthy-lab.md) still pass.

On one machine, no answer of about 1,400 lacked a lab: under steady deposits of 50 to 250,000 spectra, under withdrawals at a lab of three nodes, and with each of the directory's replicas stopped in turn.
The median time went from 25 to 38 ms. When a replica stops, the batches of that moment lose a third of their deadline, and took up to 400 ms where they had taken 80.

At a gateway that is cut off, the fix lost healthy labs and had others search twice, which is [F190](F190-deposits-hide-a-far-lab.md). Since then, only the lab that has changed is asked again.
