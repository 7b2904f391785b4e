# US9: `follow --sightings` announces late labels as a second run

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Follow a spectrum that a lab has in one whole run. The lab labels other scans of that run, as `lab watch --keep-unidentified` does with every run.
- **Expected.** Nothing, or a line that says that the deposit replaces one.
- **Got.** A second line, "seen at lab-0002, spectra: 1, deposits: 1, best: unidentified ... in deposit 8", just like that of a second case. Nothing says that deposit 7 is gone. `seen` still counts one deposit.
- **Breaks.** sightings.md: "a second lab is news, and so is a second run at the first". Whoever counts these lines counts each such run twice.
- **Cause.** `crates/cli/src/commands/follow/sightings.rs` does not look at what was retired or replaced.

## Fix

`follow --sightings` remembers in which deposits a spectrum's printed rows were. If one of them is retired, the lab's next row says that it may replace that deposit, and its JSON has `may_replace`. The row is still printed, because an answer cannot tell a replacement from a withdrawal and a new run, and hiding the latter would lose a case.

## Tests

- [`follow_takes_late_labels_for_a_new_run`](../../checks/probes/clients/follow_takes_late_labels_for_a_new_run.py)

## Cost

The state grows by a few bytes for each printed row.
