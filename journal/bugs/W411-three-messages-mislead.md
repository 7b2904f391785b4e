# W411: `--replace` dropped labels in silence, and two messages misled

An independent tester of whole runs and archives found these at 5ca3d3eb. No release had them.

| How it showed | Cause | Fix |
|---|---|---|
| `deposit RUN --keep-unidentified --replace` without `--identifications` replaced a labelled deposit by one with no labels. The receipt had no warning, though searches no longer found the run | `lab/curators/saving.rs` warned only of the opposite loss, that of the unidentified spectra | If the old deposit has identified entries and the new one has none, `machine/verdict/copies.rs` refuses a bare `--replace`. With the deposit's number it goes ahead, and the receipt warns |
| `lab watch --dry-run` said "would be deposited" of a withdrawn run that a real watch holds | It compared only the digest with the lab's list | It reads the watcher's state, and asks the watcher's own `rule::judge`. To compare scans the lab needs the file, so at a lab that has withdrawn anything, each line says that this is still to come |
| `seen` at a gateway of 0.4.0 said only "there is no such path; see /openapi.json" | That gateway has no `/v1/sightings`, and the client passed its 404 on | The client says that the gateway must be upgraded |

## Tests

The probes `replacing_without_a_table_drops_labels` and `dry_run_promises_a_withdrawn_run`. Each fails at 141b03b0. That of the old gateway went with [level 16](../dropping-0-4-0.md).
