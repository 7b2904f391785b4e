# F593: `lab watch` deposits a withdrawn run again if its receipt was lost and the lab goes back to a backup

Found by the developer who fixed [F535](F535-watch-revives-a-run-after-a-restore.md), of which it is the rest. It is open, and no fix was tried, for lack of time.

## How it shows

The receipt of a run is lost, and `lab watch` is stopped before it tries again. The curator withdraws the deposit. The lab and the directory go back to a backup from before it, and the curator repeats the withdrawal by digest.
The next start of `lab watch` deposits the run again. To avoid that, take the run out of the folder first.

## Cause

Its state, the lab and the directory are then just as if the upload had never arrived, and such an upload must be sent again. `withdraw DIGEST` records nothing if the lab has forgotten the deposit.

## What a fix would take

`lab watch` cannot tell the two cases apart by itself. It could leave every run whose upload had no answer, but then any outage of the lab would drop runs.
A fix is possible at the lab, if the curator repeats the withdrawal: it could record the withdrawal of a digest that it has no number for, and refuse that file. That needs a new request in its API.

## Tests

`probes/watch_revives_a_run_whose_receipt_was_lost.py` is expected to fail.
