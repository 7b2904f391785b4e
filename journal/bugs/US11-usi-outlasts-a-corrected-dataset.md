# US11: A corrected dataset leaves the wrong accession in every USI

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** `deposit ... --dataset PXD000001 --publish-usi`, and then `lab context N --dataset PXD000002`, or `--dataset ""`.
- **Expected.** The command says that the USIs stay, and that `--replace` changes them.
- **Got.** It confirms the correction. Hits then have `dataset` PXD000002 beside `usi` `mzspec:PXD000001:r1:scan:2000`, so researchers cite another study. With `--dataset ""` they still show the accession and the run's name.
- **Breaks.** context.md: "A correction takes effect within 10 s."

## Tests

[`usi_outlasts_a_corrected_dataset`](../../checks/probes/clients/usi_outlasts_a_corrected_dataset.py) is expected to fail.
