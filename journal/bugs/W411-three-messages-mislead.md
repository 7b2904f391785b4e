# W411: `--replace` drops labels in silence, and two messages mislead

An independent tester of whole runs and archives found these at 5ca3d3eb. Each cause was confirmed by reading. They are open, and no release had them.

| How it shows | Cause | Lead |
|---|---|---|
| `deposit RUN --keep-unidentified --replace` without `--identifications` replaces a labelled deposit by one with no labels. The receipt counts the unidentified spectra and has no warning, though searches no longer find the run. The same command with the table brings the labels back, under a new number | `lab/curators/saving.rs` warns only of the opposite loss, that of the unidentified spectra | Ask before the old deposit is withdrawn, if it has identified entries and the new one has none |
| `lab watch --dry-run` says "would be deposited" of a withdrawn run that a real watch holds. Only its last line adds "unless the lab finds copies among them" | `cli/commands/lab/watch/dry_run.rs` compares only the digest with the lab's list. It asks neither `rule::judge` nor the lab's hashes | `judge` needs only the state and the list. To compare the scans, the lab needs the file |
| `seen` at a gateway of 0.4.0 says only "there is no such path; see /openapi.json" | That gateway has no `/v1/sightings`, and the client passes its 404 on | Say that the gateway must be upgraded |

## Tests

None has been written.
