# O23: `admin found` keeps a key that 0.3.0 wrote over

An independent tester of the operators' fixes found it. It was a gap in [the fix of O9](O9-found-keeps-an-overwritten-key.md).

## How it showed

Release 0.3.0 changed a node's address, and this one changed it back. The node kept the certificate of the other address.

## Cause

The records of 0.3.0 do not say which key each replaces, so the first key seemed to be in use still.

## Fix

`admin found` reads the certificate in the node's folder. If that was issued to this node for other hosts, the node gets a new key.

## Tests

The quick test is `a_key_that_was_written_over_without_a_record_does_not_count_again`, and the probe is `found_keeps_a_key_that_0_3_0_overwrote`.

## What it cost, and what is left

A run into an outdated copy of the machines' folders may issue one more key. If the node's folder has been taken away, only the records tell, and those of 0.3.0 still mislead.
