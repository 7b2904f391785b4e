# K83: At level 16, the command of 0.3.0 confirmed a removal that no keeper had saved

It was found by an independent tester of the keepers.

## How it shows

With all keepers down, `admin revoke-researcher` of 0.3.0 exited with 0. After a restore, the token worked for good.

## Cause

Only the new command asked who had saved a removal.

## Fix

At level 16, a replica holds its reply to an older caller's removal until most keepers have saved it. After 2.5 s it answers with an error, which says that the removal is recorded and must be repeated with the new command.
An old command that makes several calls stops at that one. Refusing old commands outright would have broken scripts in a sound mesh.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
