# P35, P36, P40: A sheet undid a revocation, or did not know a revoked name

They were found by an independent tester of the operator's tools. 0.3.0 has all three.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| P35 | A researcher was revoked while `add-researchers --replace` saved its tokens. Her new token worked, and she had left the group that a lab blocks | The command judged its rows by one read, and named a later one to the directory | It names a cursor from before its first read, so the directory refuses what has been overtaken |
| P36 | With a folder from a backup, `--skip-existing` added nobody if a row named a revoked person | The command knew only the folder's names, and the people who were not revoked | After that refusal it reads the directory's taken names, and tries once more |
| P40 | `add-researcher Ada --replace` ended no token of `ada`, and got past a lab's block | Only sheets were checked for capitals | That of [K35](K35-revoked-person-comes-back.md) |

Taking the folder's lock in `revoke-researcher` would not have covered a second administrator.

## Tests

`directory/tests/absentees.rs`, and the probes `sheet_lets_a_revoked_researcher_back`, `restored_folder_cannot_skip_existing` and `replace_under_other_capitals_ends_no_token`.

## Cost

`add-researchers --replace` must be repeated if one of its people was changed while it ran.
