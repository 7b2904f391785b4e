# O31: A registrar that was paused while all replicas moved never finds them, and so neither do the nodes that ask it

An independent tester of the fixes for operators found it. It was a gap in the fix of O20.

## How it showed

The registrar and a lab were paused while all replicas moved. Commands had noted the new addresses in `replicas.json`. 70 s after both went on, deposits still got 503, and `join` failed.

## Cause

The registrar read `replicas.json` and `admin.toml` once.

## Fix

It reads both every 2 s, and takes up any address that is new there.

We first had it try their addresses in turn whenever no replica answered. While all replicas were stopped, it then forgot the right ones, just when they came to ask it (`backup_from_before_a_move_does_not_start`).

## Tests

The probe `paused_registrar_loses_the_moved_replicas`.
