# TR1: After one try with the other mesh's token, `follow` hides a match for good

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** outbreak.md: a match "is printed once", "nothing can lose it", and "The state keeps each mesh apart". It is what TF5 was to fix.
- **It takes** one slip. A file was followed in mesh A. The researcher gives B's URL while `SPECTRAMESH_TOKEN` is still A's, gets 401, and repeats the command with the right token.
- **What happens.** B's confident match is not printed. The command says "Every lab's deposits have been searched", and exits with 0. From the code, the two meshes stay one in that state file, and a new mesh at an old address, such as a tunnel on localhost, is taken for the old one too.
- **0.5.0** hides the match as well, even without the slip (TF5).
- **Cause.** `State::turn_to` in `crates/cli/src/commands/follow/state.rs` adds the URLs and the token to the first mesh that shares one of them. `run` saves that before any request.

## Fix

`follow` saves nothing of its gateways and token until a gateway has answered with them. A new mesh at an old address is still taken for the old one, which is [RE4](RE4-new-mesh-at-an-old-address.md).

## Tests

- [`refused_try_makes_follow_hide_a_match`](../../checks/probes/clients/refused_try_makes_follow_hide_a_match.py)
- `test_follow_remembers_nothing_of_a_refused_try` in `python/tests/test_negative_results.py`

## Cost

The state is written once more at each start.
