# F115: a lab's list asks for a file that is being withdrawn

**It is open.**

## How it showed

In [the promise check](../promise-check.md), seed 4703, a lab of one node had lost deposits, and its curator withdrew one of them. A list that was read 0.1 s into that withdrawal gave the deposit
as `withdrawn`, not `retired`, without a name, and with `restore`. The API says that a withdrawn deposit is retired too, and that depositing the file mends one with `restore`. The next list was right.

## Cause

By reading: a withdrawal enters the lab's ledger first, and the deposit is retired only once the directory has recorded it. `machine/inventory.rs` counts it as lost until then, and `machine/listing.rs` gives both marks.

## Fix

None has been tried yet. The list could leave `restore` off a withdrawn deposit.

## Tests

`probes/list_asks_for_a_withdrawn_file.py` reads the list during 60 such withdrawals, and is expected to fail.
