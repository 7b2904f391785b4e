# CO1, SU8: Any replacement brings back the scans of a file that was withdrawn without a number

Found in 0.5.0 by the tester of the core (CO1), and by the tester of suspected losses (SU8).

## CO1, as the tester of the core saw it

- **Promise.** REP-3 and `withdrawal.md`: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with." `copies.md`: such a file "goes by 0, as in `--revive 0`".
- **It takes** one ordinary fault, and plain use. An upload gets 503 while the directory is down, and the curator withdraws that file by its digest. The same state follows a restore after which a withdrawal is repeated by its digest.
  Later any other deposit is replaced (`--replace=N`, or `replace=known`) by a file that has those scans.
- **What happens.** A plain upload of that file gets 409 and names 0. With `--replace=1` it gets a receipt without a question, and all 20 withdrawn spectra are searched. If the withdrawn file had a number, the replacement is refused.
- **Cause.** `crates/lab/src/machine/verdict/copies.rs`, `judge_copies`: `chain.is_some_and(|first| it.number == 0 || ...)` drops every unnumbered suspect from the question, whatever run it was of, since it "may have been an unfinished replacement".
- **The tester proposed:** Excuse an unnumbered withdrawn file only if it is known to have named a deposit of this very chain (keep its link with its hashes or as a mark), and never one that a curator withdrew by its digest. Otherwise ask for `revive=0`.

## SU8, as the tester of suspected losses saw it

- **Promises.** COPY-3 and ASIDE-2. `withdrawal.md`: any upload with such a scan "is refused with 409, whatever file, table or flags it comes with." `copies.md`: such a file "goes by 0".
- **It takes** one crash during an upload, and `withdraw DIGEST` of the file that is set aside. Or it takes a restore, after which a withdrawal is repeated by digest as the guide says.
- **What happens.** A copy of the run gets 409, and names deposit 0. The next version of an unrelated library, with `--replace=1`, has the same 50 scans bit for bit, and is saved with no word. All 50 are searched.
- **Cause.** `judge_copies` in `crates/lab/src/machine/verdict/copies.rs` spares every replacement of any deposit from suspects with `number == 0`, since one "may have been an unfinished replacement".
- **The tester proposed:** Spare it only a file that was erased as an unfinished replacement of the same chain, and never one that a curator withdrew.

## Fix

A withdrawn file without a number is no longer excused. A replacement is asked about it as any upload is.

## Cost

Such a replacement needs `--revive 0`.

## Tests

- [`replacement_revives_a_withdrawn_file`](../../checks/probes/removals/replacement_revives_a_withdrawn_file.py)
- [`replacement_revives_a_file_withdrawn_without_a_number`](../../checks/probes/removals/replacement_revives_a_file_withdrawn_without_a_number.py)

The last probe also takes `restore`.
