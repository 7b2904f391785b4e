# C14: `status` took a lab's word for a fact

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

A lab's size is believed up to three times that of the next largest lab. Two labs that lie together still escape the warning.

## Tests

`a_labs_report_of_a_loss_is_only_its_word_and_hides_no_better_one` in `directory`, and
`a_lab_cannot_excuse_its_first_hits_by_claiming_a_size` in `admin`.

## Cost

An honest lab that dwarfs all the others and wins nearly every search gets a warning, which names its claim. No format changed.
