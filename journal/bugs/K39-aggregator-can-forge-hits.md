# K39: A faulty or hostile aggregator can forge hits, and search under any researcher's name

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

A faulty or hostile aggregator can forge hits and coverage for any lab, and search any lab under any researcher's name, so also as a trusted one. The proof of the limit speaks only of labs.

## Cause

Labs do not sign replies, and gateways do not sign who asks.

## Proposed fix

The gateway signs the researcher's name and groups for each batch, and labs check that. Signed replies would end the rest.

## Tests

The probe `leaf_forges_a_labs_hits` is expected to fail. With a leaf's key it offers the regionals a route to a lab, and answers for that lab. The gateway's answer has the invented peptide as a hit of that lab, and calls the lab covered. The probe does not stage a search under another researcher's name.
