# W225: A withdrawal is refused although it has taken effect

A tester found it. No release has it. An upload with `replace=N` came just after the withdrawal of N had entered the ledger, and so brought the run back. The withdrawal then saw a successor, and answered 409.

## Fix

Only a successor that came before the withdrawal makes it fail (`lab/machine/requests/removal.rs`). The probe is `refused_withdrawal_strips_a_replacement`.

The upload is still a revival, with no context of the old deposit. A client that sends `SpectraMesh-Seen`, as the command does, is refused instead.
