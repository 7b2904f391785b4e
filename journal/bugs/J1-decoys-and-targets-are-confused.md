# J1, J2, J12: Decoys and targets were confused

An independent tester of the readers' fixes found them. J1 and J2 came from [the fix of R1](R1-decoys-of-predicted-libraries-are-saved.md), and were never released. J12 is what that fix missed, and 0.3.0 has it.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| J1 | In a table of matches, `SIVA1_REV` was a target | The exception for lentiviruses took every name that begins like one | The exception is gone, so these tables have the ending's rule of 0.3.0 again |
| J2 | A library's `HXB2_Rev` was left out | Libraries had got the ending `_rev` from those tables | In a library, it counts only after one of UniProt's names |
| J2 | `REV_ARATH` beside the group `Q9SE43` refused the library | `ProteinName` was newly judged | A name of that shape yields to a target's group or id |
| J12 | An mzSpecLib's name `DECOY_...`, its `protein name` and its other attributes were passed over | They were not read | They are read. Accessions decide where there are any |
| J12 | So was a decoy's mark after an MSP entry's peaks | Only fields right before a `Name` were a problem | It is a problem too |

The tester also noted that a decoy beside `UniprotId=None` was refused. Such a placeholder now names no target.

## What failed

One rule for libraries and tables was the mistake. No list of viruses can tell `HXB2_Rev` from `ALB_REV`, but the kind of file can: nearly every search has decoys, and few libraries have.

## Tests

In `predicted_libraries.rs`: `a_decoy_whose_gene_begins_like_a_virus_is_left_out`, `a_protein_called_rev_is_a_target_in_a_library`, `no_mark_of_a_decoy_is_passed_over` and `a_placeholder_is_no_target`.
The probes are `decoys_of_siva1_are_deposited.py`, `targets_named_rev_are_dropped_or_refused.py` and `decoys_of_mzspeclib_and_msp_still_pass.py`.

## Cost

As in 0.3.0, a library's `ALB_REV` with no other mark is a target, and `HIV1_Rev` in a table of matches with no column of decoys is a decoy. With `--skip-invalid`, an MSP's stray mark is listed, but the entry above it is saved.
