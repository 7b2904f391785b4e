# CH1: A request that is delayed across an accepted loss replaces another deposit

Found by a reading of the design of [the rule for changes](../named-and-seen.md). 0.5.0 has it too.

## How it shows

`replace=1` is held up. A restore loses deposit 1, the curator accepts that, and another reading of the run gets the number. The request then withdraws and erases that one, which its sender never saw.

## Cause

`SpectraMesh-Seen` said nothing of which numbering its sender had seen.

## Fix

Once a lab's numbers have been given anew, its tag ends with the directory's era. A replacement, a revival or a `beside` of another era gets 409. A replacement or a revival without the header gets 428.

## Cost

At such a lab, a replacement that is still retrying when the whole directory restarts must be repeated. `lab watch` does that by itself.

## Tests

- `a_request_from_before_an_accepted_loss_replaces_no_deposit_that_has_got_its_number` in `crates/cli/tests/custody/late_changes.rs`
