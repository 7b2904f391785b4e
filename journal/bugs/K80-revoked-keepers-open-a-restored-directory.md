# K80: Revoked keepers opened a restored directory, and confirmed removals were undone

It was found by an independent tester of the keepers.

## How it shows

Three of six keepers were revoked, and then a researcher, with exit status 0. The directory was restored while only the revoked three ran. It opened, and the researcher's token worked.

## Cause

Saving did not wait for revoked keepers, so three of six were enough. In the backup the other three were not revoked, and were enough to open.

## Fix

Saving always takes more than half of the seats, whoever is revoked. If half are revoked at once, removals exit with 3 until new nodes run under those names,
or the administrator runs `admin recover --without-keepers`. That command now says to take a new backup.

The tester also proposed a fixed keeper that breaks ties. But the half without it could then not open, and one of two equal regions would no longer outlast the other.
The tester's probe required exit status 0 to stage its scene. Ours also accepts 3.

## Tests

- `half_of_the_keepers_confirm_nothing_though_the_others_are_revoked`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/access/revoked_keepers_open_a_restored_directory.py`
