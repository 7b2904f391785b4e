# CL12: `lab watch --search` replaces a library's own labels if its first entry is a decoy

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** archives.md: `--search` runs for a run "that has no identifications". lab-watch.md: each library is deposited.
- **It takes** plain use: an MGF library whose first entry is a decoy, in a folder with `--search`. From the code, an unlabelled first entry does the same.
- **What happens.** The library is searched like a run, and only the engine's matches are saved: 10 of 40 curated entries, with exit 0 and no warning.
- **Cause.** `names_peptides` in `crates/cli/src/commands/lab/watch/tools.rs` looks at the first item alone, and a table then takes the place of the file's own labels.
- **The tester proposed:** Take a file for a library if any entry names a peptide, decoy or not.

## Fix

An MGF file is a library if any of its entries has a peptide.

## Cost

With `--search`, an MGF run is read once more before it is searched.

## Tests

- [`search_replaces_a_librarys_own_labels`](../../checks/probes/watch/search_replaces_a_librarys_own_labels.py)
- `a_library_is_known_whatever_its_first_entry_is` in `crates/cli/src/commands/lab/watch/tools.rs`
