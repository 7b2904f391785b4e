# K94: `admin invite` overwrote an invitation that a restored folder had forgotten

An independent tester of the keepers' fixes found it. It came from [the fix of V11](V11-invite-overwrites-a-replacing-invitation.md), and was never released.

## How it shows

As P38, after a restore of the administrator's folder.

## Cause

An invitation with no record passed for used.

## Fix

It passes for used only if its record says so, or has expired. Another mesh's invitation of that name must now be deleted first.

## Tests

The probe `invite_overwrites_a_forgotten_invitation`.
