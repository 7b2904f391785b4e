# K55: `--replace=N` withdraws a lost run of 0.2.0 that has only the same name

It was found by reading, as what the fix of [K13](K13-replace-withdraws-another-run.md) left. It is open.

## How it shows

A deposit of 0.2.0 is lost. Another run with its file name is sent with its number in `--replace`. The lost one is withdrawn for good, with no question.

## Suspected cause

A lost deposit of 0.2.0 has no spectra to compare, so its name is the only evidence.

## Leads

The command could show its name and size, and ask as `withdraw` does. That needs a flag for scripts, and a new kind of question.
We tried to require the same count of spectra too. The probe passed, but two tests of the right run failed, since today's readers kept 59 of its 60 entries.

Two more ways were weighed, and not built. A count that need only be close would pass the probe, but not stop two runs of one method, which are the likeliest namesakes.
Refusing every such `--replace=N` would end the documented way to mend a lost run of 0.2.0. Its curator would withdraw the same wrong number by hand, and be shown the same name.

## Tests

`checks/probes/upgrades/replace_takes_a_lost_namesake.py` is expected to fail, and its control to pass.
