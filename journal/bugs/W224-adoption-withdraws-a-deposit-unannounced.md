# W224: Adopting a replacement withdraws its old deposit, and the commands do not say so

A tester found it on real processes. No release has it.

A crash left a replacement without a number. `lab deposits` listed its file as set aside, and advised `lab settle --adopt`. That published it, and withdrew and erased the deposit that it named.
The curator had once asked for the replacement, but may have abandoned it as wrong.

## Fix

An adoption numbers no file until `--replace` names each deposit that it would withdraw (`lab/curators/adoption_questions.rs`). The refusal also says that the file would get the old deposit's context, since its own was never saved.

The question comes just before the order, so it misses a file that is set aside between the two.

## Tests

The probe `adoption_withdraws_a_deposit_unannounced`.
