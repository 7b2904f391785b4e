# K32: A gateway that is cut off from the replicas obeys revoked tokens without end

It was found by an independent tester of the known issues. It is open.

## How it shows

One gateway is cut off from the replicas alone. `revoke-researcher`, `remove-from-group` and `suspend-lab` all exit with 0. After 45 s, the revoked token and the former member still get hits there, and the suspended lab gives them.

## Suspected cause

The signed notices that aggregators pass on carry only retirements.

## Leads

They could carry every removal, and the commands could exit with 3 and name the gateway, as `retire` does. Behind a total cut, only a bound in time would help.

## Tests

`checks/probes/access/cut_off_gateway_obeys_old_rights.py` is expected to fail, and its control to pass.
