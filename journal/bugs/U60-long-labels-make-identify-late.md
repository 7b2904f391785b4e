# U60: Long labels made `POST /v1/identify` reply after its deadline

Found by an independent tester of the clients. It came from [the fix of K17](K17-isomers-that-ions-tell-apart-are-confident.md), and was never released.

## How it showed

A lab held a peptide of 256 residues. Of four batches of 100 spectra that matched it, two were refused only after 1.3 and 1.7 s, with a deadline of 1 s. Other researchers were held up too.

## Cause

Such a match takes 3 to 6 ms to hold against its variants. The gateway weighed a whole batch on a thread of its runtime, and did not look at the clock meanwhile.

## Fix

The gateway weighs for 5 ms at a time, and then gives up its thread and the researcher's turn. It looks at the deadline after each spectrum, and while it waits.
To bring back the limit of 50 residues would have brought back wrong identifications.

## Cost

The work is no shorter. A batch of very long matches can be refused, in time, where 0.3.0 answered it without weighing their variants. It needs a longer deadline or fewer spectra. Batches of one researcher share the time, so all four of the probe are refused in a debug build, where two were answered.

## Tests

The probe `long_labels_make_identify_late`, and `long_work_lets_others_finish_and_is_refused_at_its_end` in `gateway/identify_endpoints.rs`.
