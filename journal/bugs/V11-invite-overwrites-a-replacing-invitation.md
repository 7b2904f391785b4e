# V11: `admin invite` still overwrote an invitation that replaces a key

An independent tester of the directory's fixes found it. It was a gap in [the fix of P38](P38-invite-overwrites-another-labs-invitation.md).

## How it shows

As P38, if the first invitation was made with `--replace`.

## Cause

The file passed for used if its node had any certificate.

## Fix

It counts as used only by the record of that very invitation. It costs nothing.

## Tests

The probe `invite_overwrites_a_replacing_invitation`.
