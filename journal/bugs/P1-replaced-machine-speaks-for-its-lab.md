# P1: a replaced machine that woke up spoke for its lab

Found by an independent tester of the operator's tools, at 124c1e1f.

## How it showed

A lab's only machine hung, and the lab joined on another. When the old one came back, a blocked researcher got hits in about half of the answers.
A gateway without a directory also covered the lab without its latest deposit. `checks/probes/access/replaced_machine_speaks_for_its_lab.py` shows it.

## Cause

Using an invitation left the node's earlier key valid, and each of the two machines took itself for the whole lab.

## Fix

The registrar revokes the node's earlier keys before it hands out the new certificate, and logs that. A new machine under another node's name would have had the same effect,
so `join` refuses a node that lists fewer peers than the lab has other nodes. [one-name-one-key.md](../one-name-one-key.md) has the options, and what is left.

## Tests

`a_new_key_revokes_the_nodes_earlier_one_and_no_other`, `a_new_key_revokes_a_running_one_that_the_folder_has_forgotten` and `a_further_node_follows_the_first_and_must_know_of_it`, in `cli/tests/operating/names.rs`.

## Cost

A node that gets a new key while it runs is shut out until it is restarted. Each new key adds one revocation, which all nodes keep.
