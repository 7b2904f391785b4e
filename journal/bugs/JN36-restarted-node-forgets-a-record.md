# JN36: A node that has just restarted may erase a file whose record is on its way, and be `damaged`

Suspected in 0.5.0 by a reading of the journal, the tests and the documents. **It cannot happen, and nothing was changed.**

A node that restarts forgets which records it has sent, and so does not wait for them before it erases a file that is set aside. But it erases none before a read of the directory has succeeded,
and until one has, every read first notes the node's start. From then on the directory refuses every record that was sent before, so the read has all that can ever arrive.

## Tests

- `a_node_does_nothing_with_a_file_that_is_set_aside_until_its_start_is_noted` in `crates/lab/tests/lab/former_self.rs`
- `a_request_of_a_nodes_former_self_gets_no_number` in `crates/lab/tests/lab/former_self.rs`
