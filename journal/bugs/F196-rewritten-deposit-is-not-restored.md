# F196: an old deposit that the command rewrote was not always restored from its files

Found by the reviewer of an earlier fix.

It is what the fix of [F69](F69-restore-changes-old-peptides.md) left.

## How it showed

The command of 8bd944f made four deposits, with `--fixed-modification` or `--identifications`. The mesh was upgraded, the lab's disk was wiped, and the same commands were run again.
Two deposits were restored. The other two had the bare mass `+70.0419`, and got new numbers, while their old ones stayed lost. `checks/probes/upgrades/rewritten_deposit_is_not_restored.py` shows it.

No number changed its content, and the command of 8bd944f then restored both at the upgraded lab.

## Cause

With those flags the command reads the files itself, and sends an MGF. Where a fix has changed what it makes of them, the MGF has other bytes, and a deposit is its bytes.
For the same reason, repeating such a command after the upgrade added a deposit even if nothing was lost.

## Fix

The fix below has since been replaced by [digests of the entries and the sources](../corrected-readers.md). [changed-tests.md](../changed-tests.md#corrected-readers) names the tests that took over.

The command rewrites the files by the original rules too. If that gives other bytes, or if only those rules take the files, it asks the lab for its confirmed list (`cli/src/depositor/readings.rs`).

| The original bytes are | What is sent |
|---|---|
| Not listed | The corrected reading. The original rules never make a new deposit |
| A deposit, lost or not | Those bytes, with a warning that says how to replace the deposit. If the corrected reading is a deposit as well, both are sent |
| Retired or withdrawn | Nothing, unless `deposit` is given `--replace-withdrawn` ([F310](F310-withdrawn-old-deposit-returns.md)) |

`formats/src/rulebook.rs` still holds all that differs. It now also covers the pairing of rows with spectra (B8, F105 and F210), the isomers in tables and in `--fixed-modification`,
zero bytes in XML, and a table without its last line break.

## Tests

`custody/rewritten.rs`, `a_run_that_an_earlier_release_read_otherwise_is_neither_repeated_nor_revived` in `operating/watched_folder.rs`, and the last three tests of `formats/tests/formats/original_rules.rs`.

The command of 8bd944f was also given 1,530 inputs: the real files, and made-up runs, tables and libraries, some of them cut or zeroed. It took 953. With that deposit on the lab's list,
today's command sent the very same bytes for every one, though it reads 704 of them differently or would refuse them.

## Cost

- Such files are read twice over, and need twice the room in the temporary folder. A table or library that comes through a pipe is copied there too.
- Where the readings differ, the command needs the lab's list. So it waits while the lab cannot give one, even to refuse a faulty file.
- Only the rules of 8bd944f are kept, and not those of the unreleased builds since.
- `lab watch` names and leaves a table that today's rules refuse outright, before it asks the lab. `deposit` with the same flags restores that run.

## Review

The commands of 8bd944f and of today took turns at a lab of three nodes.

- A withdrawn or retired deposit came back under a new number. That is [F310](F310-withdrawn-old-deposit-returns.md), and is fixed.
- An old upload that the lab has not yet recorded is on no list, and can be duplicated. That breaks a promise, and is the open bug [F312](F312-unrecorded-old-upload-is-duplicated.md).
- A table that `lab watch` leaves breaks none. It is named with its fault, its run is not deposited again, and the lab goes on asking for a lost deposit until `deposit` restores it.
- Nor do the unreleased builds. What is promised is the upgrade from a release, and their deposits are still restored by their own commands.
- Files with two readings were deposited at once with one node down, and after a wait with the directory down.
- `lab watch` took over a folder and a state of 8bd944f, with kept and withdrawn runs, and with tables that are now refused. It added nothing.
