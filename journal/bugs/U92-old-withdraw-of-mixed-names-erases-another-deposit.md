# U92: After a restore, `withdraw DIGEST N --yes` of 0.3.0 still erases another deposit

An independent tester of the fix of [Q9](Q9-old-withdraw-erases-another-deposit.md) found it. It is what that fix leaves open.

## How it shows

In Q9's scene, the command of 0.3.0 gets a digest and a number in doubt. It takes the other deposit's digest from the list, erases that deposit, and exits with 0.
The command of 0.2.0 did so with a plain `withdraw N --yes`, which was seen once. `lab context N` of 0.3.0 is not guarded either.

## Cause

The lab holds its list back for 7 s (`lab/curators/bare_numbers.rs`). The old command waits 15 s once any argument is a digest. The delay is only for a `User-Agent` of 0.3.

## Why 0.4.0 left it open

The lab gets the same requests as for a withdrawal by digest alone, which must go on working. Q9's page has the other ways that we worked through. Upgrade the command, or give it only digests.

## Since 0.5

A lab now refuses every change that a command of 0.3.0 or earlier asks for, except a restoration: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `commands_of_a_dropped_release_change_nothing` shows it.
