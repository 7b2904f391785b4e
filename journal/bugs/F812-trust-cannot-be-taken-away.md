# F812: taking trust away needed `based_on`

## How it showed

`PATCH /v1/policy` with `{"researchers": {"bo": null}}` got 428 although `bo` was trusted. So a script for 0.2.0 that ends a researcher's trust failed, and left the trust in force. It was never released.

## Cause

Removing any entry counted as loosening, since another entry then decides. But nothing allows more than trust.

## Fix

Removing a `trusted` entry needs no version. If such a request is held up until after a block, it would remove that block, and is refused as before.

## Tests

`only_a_change_that_could_allow_somebody_more_loosens`.

Tried by somebody who did not write it: without a version, removing a trusted entry got 200, and removing a standard or a blocked one got 428.
