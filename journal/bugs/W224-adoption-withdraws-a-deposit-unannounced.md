# W224: Adopting a replacement withdraws its old deposit, and the commands do not say so

A tester found it on real processes. It is open, and no fix has been tried.

## How it shows

A crash leaves a replacement without a number. `lab deposits` lists its file as set aside, like any other, and advises `lab settle --adopt`. That publishes it, and withdraws and erases the deposit that it names.
Neither command mentions that deposit. The curator once asked for the replacement, but may have abandoned it as wrong.

The adopted file also gets the old deposit's context, since the one that came with the upload was never saved. Repeating the upload then only warns of another context.

## Cause

The list of files that are set aside has no field for the deposit that a file replaces, and an adoption's reply has none either.

## Tests

The probe `adoption_withdraws_a_deposit_unannounced` is expected to fail.
