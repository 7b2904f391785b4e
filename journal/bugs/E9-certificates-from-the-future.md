# E9: a clock that was ahead once shut out the administrator, or the whole mesh

Found by the testers of 8bd944f.

## How it showed

One `spectramesh status` with the clock a year ahead replaced the administrator's certificate with one that started next year
(`checks/probes/operating/administrator_locked_out_after_clock_jump.py`). A registrar whose clock was a month ahead did the same to every node that
renewed (`checks/probes/operating/renewal_installs_certificate_from_the_future.py`).

## Cause

A certificate started a week before the signer's time, and a renewal overwrote the good certificate unchecked.

## Fix

Every certificate starts when the authority's own does, so the signer's clock decides only its end. A renewal is installed only if it is for the
same node and key, is signed by the authority, is valid now, and ends no sooner than the one in use. That covers a signer whose clock is behind.
The administrator's certificate is also renewed when it is not valid yet, which mends a folder that this bug has hit.

## Tests

`a_certificate_is_valid_by_a_clock_that_is_far_behind_its_signers` and `a_renewal_that_is_worse_than_the_certificate_in_use_is_not_installed`
in `net/src/authority.rs`.

## Cost

A certificate that is signed while the clock is ahead lasts longer by that much. It can be revoked like any other.

## Review

Both probes pass. By reading, a renewal from a signer whose clock is ahead is valid at once, and one from a signer far behind is not installed.
