# P6: Repeating the commands after a restore drops a researcher from a blocked group

It was found by an independent tester of the operator's tools. It is open.

## How it shows

Since the backup, a researcher was put into a group that a lab blocks, and later got a new token. Repeated in that order, `add-to-group` fails, as it does for somebody who was revoked. `add-researcher --replace` then lets her in without the group, and the lab gives her hits.

## Suspected cause

Gateways give back the replaced token as revoked, so `add_to_group` in `admin/researchers.rs` refuses her.

## Leads

Giving `add-to-group` once more at the end should mend such a mesh.

## Tests

`checks/probes/access/repeated_commands_lose_a_group.py` is expected to fail, and its control to pass.
