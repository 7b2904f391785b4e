# AS12: The recipe for Comet fails on two kinds of sound run, and no reason is shown

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** passes any run, gzipped or not, and shows the output only after a status other than 0 (`cli/src/commands/lab/watch/tools.rs:184`, `199` and `233`).
- **Outside,** Debian's Comet 2019.01 exits with 1 and no message for `.mgf.gz`. For an mzML without an index it prints the reason, **and exits with 0.** Two real files, `sml.mgf.gz` and `hek293_velos_hcd.mzML.gz`, failed so.
- **Harm.** With the guide's command, such runs are deposited without labels. `--once` exits with 1, but gives no cause.
- **Fix.** Show the last lines also when nothing was written. Unpack gzipped runs for the command, and name the need for an index in the recipe.

## Tests

[`comet_fails_without_a_reason`](../../checks/probes/watch/comet_fails_without_a_reason.py) is expected to fail.
