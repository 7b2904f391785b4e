# TR1: After one try with the other mesh's token, `follow` hides a match for good

It is open. Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** outbreak.md: a match "is printed once", "nothing can lose it", and "The state keeps each mesh apart". It is what TF5 was to fix.
- **It takes** one slip. A file was followed in mesh A. The researcher gives B's URL while `SPECTRAMESH_TOKEN` is still A's, gets 401, and repeats the command with the right token.
- **What happens.** B's confident match is not printed. The command says "Every lab's deposits have been searched", and exits with 0. From the code, the two meshes stay one in that state file, and a new mesh at an old address, such as a tunnel on localhost, is taken for the old one too.
- **0.5.0** hides the match as well, even without the slip (TF5).
- **Cause.** `State::turn_to` in `crates/cli/src/commands/follow/state.rs` adds the URLs and the token to the first mesh that shares one of them. `run` saves that before any request.

## Proposed fix

Learn a sign only once a gateway has accepted that token. It is sounder still to know a mesh by something that its gateways say, such as a digest of its authority's key.

## Tests

[`refused_try_makes_follow_hide_a_match`](../../checks/probes/clients/refused_try_makes_follow_hide_a_match.py) is expected to fail.
