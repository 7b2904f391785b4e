# F115: a lab's list asks for a file that is being withdrawn

Found by the promise check.

## How it showed

In [the promise check](../promise-check.md), seed 4703, a lab of one node had lost deposits, and its curator withdrew one of them. A list that was read 0.1 s into that withdrawal gave the deposit
as `withdrawn`, not `retired`, without a name, and with `restore`. The API says that a withdrawn deposit is retired too, and that depositing the file mends one with `restore`. The next list was right.

## Cause

A withdrawal enters the lab's ledger first, and the deposit is retired only once the directory has recorded it. `machine/inventory.rs` counts it as lost until then, and `machine/listing.rs` gave both marks.
A long list could also ask for a deposit that was retired between two of its pages.

## Fix

A list gives `restore` only for a deposit that is neither withdrawn nor retired. It still says `retired` only once the directory has recorded that, since the deposit is searched until then. The API now says so.

## Tests

`a_list_does_not_ask_for_a_file_that_is_being_withdrawn` in `crates/lab/tests/lab/lost_list.rs`. `checks/probes/removals/list_asks_for_a_withdrawn_file.py` reads the list during 60 such withdrawals.

## Cost

None.

## Review

It was reviewed by reading. The list is the only place that gives `restore`, and each page takes all three marks from the same ledger.
