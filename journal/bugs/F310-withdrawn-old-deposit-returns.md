# F310: after an upgrade, the same command published a withdrawn file again

Found by the reviewer of an earlier fix.

The fix of [F196](F196-rewritten-deposit-is-not-restored.md) saw the case and only warned.

## How it showed

In the review of that fix. The command of 8bd944f deposited a library with `--fixed-modification +70.0419@K`, and the deposit was withdrawn. The same command then got 409, as promised.
Today's command, with the same file and flag, published the spectra under a new number, and warned afterwards. If the deposit had been retired, it did not even warn.
So a script that repeats its deposits would have undone a withdrawal.

## Cause

The lab refuses the bytes of a removed deposit, and a corrected reading has other bytes. The command knew of the link, but took a withdrawal for the wish to replace the old reading.

## Fix

The fix below has since been replaced by [digests of the entries and the sources](../corrected-readers.md). [changed-tests.md](../changed-tests.md#corrected-readers) names the tests that took over.

`deposit` refuses such files, whether their old deposit was withdrawn or retired, and `lab watch` leaves them. A curator who does want the corrected reading says so with `--replace-withdrawn`.

## Tests

`the_corrected_reading_is_deposited_once_the_old_one_is_withdrawn` in `custody/rewritten.rs`. It had required the plain command to make deposit 3, which is the bug.
It now requires a refusal first, and keeps all its assertions for the command with the flag.

## Cost

One more flag. Without it, a corrected reading could never replace the old one, since compressing a file does not change what the command makes of it.

## Review

By reading, both `deposit` and `lab watch` stop before they send, and a corrected reading that was itself removed is still refused by the lab. The test has only the withdrawn case, and not the retired one.
