# V9: A gateway waited on a thin line to one replica, and obeyed a revoked token meanwhile

An independent tester of the directory's fixes found it. It came from [the fix of G4](G4-long-reply-of-the-directory-never-arrives.md), and was never released.

## How it shows

Only the line to the replica that a gateway reads is thin. A large sheet is added, and a token is then revoked. It gets hits for half a minute.

## Cause

A reply that kept coming was never given up, and no other replica was asked meanwhile.

## Fix

After 3 s, a read of changes goes to the next replica too, and the client keeps to whichever answers first. If the gateway's own line is the thin one, such a page crosses it twice.

## Tests

The probe `thin_line_to_one_replica_keeps_a_revoked_token`.
