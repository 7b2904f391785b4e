# P70: A lab that moved during a cut is still covered through its old machine

An independent tester of the operator's tools found it.

## How it showed

A site with a gateway, its aggregators and a lab's only machine was cut off. The lab moved with `admin invite --replace` and `join`.
The site's gateway went on covering the lab through the old machine. It lacked a new deposit, and gave the hit of a withdrawn one, also to a blocked researcher.

## Cause

The new machine confirmed changes before the old one was shut out. 0.4.0 had the registrar hand the revocation on and warn, which helps only where it reaches the site.

## Fix

[A move is a handover](../a-move-is-a-handover.md): the new machine takes no change, and links to no peer, until every gateway has the revocation or the operator says that the old one is stopped.

## Tests

`a_handover_waits_for_every_gateway_that_is_not_revoked_and_renews_its_revocation`, and the probes `replaced_machine_is_covered_beyond_the_registrar` and `moved_peer_lets_its_lab_confirm_across_a_cut`, which need nftables.

## Cost

If a gateway is down, `join` waits 5 s and exits with 3, and the lab's changes wait for that gateway or for the operator.
