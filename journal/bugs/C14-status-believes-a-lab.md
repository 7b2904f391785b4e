# C14: `status` took a lab's word for a fact

Found by the testers of 8bd944f.

## How it showed

One `ReportLoss` from any lab made `spectramesh status` state that the directory had gone back, and tell the administrator to repeat
their commands. It also kept a later, true report from being shown. A lab that claimed 4 billion spectra was never warned of, whatever its
share of the first hits.

## Cause

The directory noted the first report, whoever sent it. The share of first hits was weighed against the size that the lab itself had recorded.

## Fix

A lab's report cannot be ignored: after a whole mesh is restored, only labs know what is lost. It cannot be proved either. So it is shown as
that lab's word, with what to do in each case. A report from a gateway or an aggregator replaces it, and so does a sealed revocation
that is given back.

A lab's size is believed up to three times the median of the labs that hold anything, in its own share and in the total.

## Tests

`a_labs_report_of_a_loss_is_only_its_word_and_hides_no_better_one` in `directory`, and
`a_lab_cannot_excuse_its_first_hits_by_claiming_a_size` in `admin`.

## Cost

An honest lab that dwarfs most others and wins a large share of the searches may get a warning, which names its claim. No format changed.

## Review

The first fix went by the next largest lab. Two labs that lied together escaped it. A liar's size also still counted in the total, so it could bring the warning on
an honest lab. The median cures both, unless most labs lie, and the test now has both cases.

A false report of a loss still appears, but all that `status` then says is true: which lab made the claim, that it gave no proof, and that the fault is that lab's if there
was no restore. We left it so. Hiding it would also hide the only sign of a true loss after a whole mesh is restored.
