# F1373: A lab of several nodes went on refusing deposits after it had been given memory

Found by the promise check's episode `full_memory`. Nothing was lost.

## How it shows

The limit of a running lab's nodes was lifted. They still answered 503, and said that another node had less memory. On seed 137006 that happened 1,057 times beyond the 5 s that are allowed.

## Cause

A node reads its own limit for each deposit. But it tells its peers the capacity of its last review, which came only with a change of the index, or after a minute.

## Fix

While a node warns of its memory, it reviews that every second. Other nodes still do so once a minute, since thousands may share one machine.

## Test

`python3 -m checks.promises --only full_memory`, as LIV-1. It was seen to fail on that seed. It needs a review during the fault, so not every run shows it.
