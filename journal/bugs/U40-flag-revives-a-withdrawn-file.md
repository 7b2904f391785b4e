# U40: Another flag publishes the very file that was withdrawn

An independent tester of the clients found it in 0.3.0. It is open.

## How it showed

A library is deposited and withdrawn. Later `deposit *.mgf` refuses a new file, and advises `--fixed-modification`. With that flag, the withdrawn library is searched again and each live one is doubled, with no question.

## Cause

The command rewrites a library under such a flag. The lab then saw only the digests of the sources and of the rewritten bytes, and never that of the file, which is what it had barred.

## Leads

We had the command send the file's own digest too, and the lab ask if that was withdrawn. It was built together with [the attempt at U41](U41-grown-table-revives-a-withdrawn-run.md), and left out with it. A live library is now asked about [as a whole copy](K5-copy-by-hand-is-a-second-deposit.md).

## Tests

The probe `flag_revives_a_withdrawn_file` is expected to fail, and its control to pass.

A later fix passed this probe, [and was undone](../closing-checks-0.4.md).
