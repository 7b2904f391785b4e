# TF5: `follow` hides a match that another mesh once had, and repeats sightings when the list of gateways changes

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** FOLLOW-1: it "prints each confident match once and loses none". FOLLOW-4 and sightings.md: a row is printed when a lab's *new* deposits have a match, and again only after a restore or a suspension.
- **It takes** plain use, with the default state file.
  1. The same file is followed in two meshes, as when a researcher first tries the alarm on a mesh of their own, or belongs to two consortia.
  2. The same mesh is named with its gateways in another order. From the code, one more gateway does the same.
- **What happens.**
  1. The second mesh's confident match is never printed. The command says "Every lab's deposits have been searched", and exits with 0.
  2. `follow --sightings` prints all old rows again, with no notice, and they look like new runs.
- **Cause.** In `crates/cli/src/commands/follow/mod.rs`, the list of URLs stands for the mesh. It is part of each batch's key, so another list starts afresh. But `State::reported` has only the spectrum and the peptide, so it carries over to any mesh.

## Fix

The state knows a mesh by every gateway and token that it was followed with, and makes its keys from the first list of gateways. Another mesh gets a state of its own in the same file, and the command says so.

## Tests

- [`follow_hides_a_match_that_another_mesh_had`](../../checks/probes/clients/follow_hides_a_match_that_another_mesh_had.py)

## Cost

If all gateways and the token change at once, every match is printed again.
