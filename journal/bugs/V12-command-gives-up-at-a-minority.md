# V12: An administrator's command gave up at a replica of a minority

The probe of G2 showed it, when its revocation failed at every try. By reading, 0.3.0 has it less often.

## How it shows

The leader and one follower of five are cut off from the rest. `admin revoke-certificate` reaches all five, and failed in 20 of 23 tries with "no majority".

## Cause

A client begins at a random replica. One of that minority takes 8 s to fail, which is longer than a call goes on trying. Waiting for the keepers gave a command more than one client.

## Fix

An administrator's call tries a majority of the replicas before it gives up. With no majority at all, a command can take 8 s longer to fail among three replicas, and 16 s among five.

## Tests

The probe `minority_replica_keeps_a_revoked_gateway_in`, which is unchanged. It repeats the command, so it fails only now and then without the fix.
