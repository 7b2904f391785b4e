# F560: a held-up change of policy that names no version can undo a later block

Found by the developer who fixed [F351](F351-late-trust-undoes-block.md), of which it is the rest. It is open, and no node can fix it.

## How it shows

A client of the API sends `trusted` without `based_on`, and the network holds that up. The curator blocks the researcher. Then the request arrives, gets 200, and the researcher gets hits.
`spectramesh policy` always names a version, and is safe.

## Cause

Such a request has the same bytes, and arrives at the same time, as one that the curator sends after the block in order to lift it.

## Why there is no fix

A node must treat the two alike. It could only refuse both, and the API promises to take the second. So the client has to say which it means, by `based_on`.

## Tests

`probes/held_trust_without_a_version_undoes_a_block.py` is expected to fail. With `based_on` the request gets 412.
