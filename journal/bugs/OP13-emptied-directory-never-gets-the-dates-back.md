# OP13: A directory that begins again at level 16 never gets the deposits' dates back

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** EXA-13: "A deposit keeps its date ... through restarts, lost disks and restores."
- **It takes** a mesh that was founded by 0.4.0, a directory that begins again on empty disks, and at any later time a lone node that loses its `ledger`.
- **What happens.** The lab gives its records back without their months, and `raise-level` does not bring them. Once the ledger is written again from the directory, the deposits have no date. Until that `raise-level`, every deposit also gets 403, while `status` exits with 0 and calls the lab `ok`.
- **Cause.** `restore_part` (`crates/directory/src/client.rs`) strips the months below level 17, and nothing sends them later.

## Fix

No directory serves below level 17 any more. One that begins again raises itself to that before its era opens. See [dropping 0.4.0](../dropping-0-4-0.md).

## Cost

Nodes of 0.4.0 are refused.

## Tests

`a_mesh_begins_at_the_newest_level_of_its_authority_and_its_replicas`, and the probe `emptied_directory_never_gets_the_dates_back`.
