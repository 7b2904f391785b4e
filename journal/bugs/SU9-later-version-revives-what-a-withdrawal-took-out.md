# SU9: A later version of a library revives the scans that a withdrawal took out of it

It is open. Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promise.** Contract, section 8: an upload with any scan of a withdrawn deposit N gets 409, "unless it replaces N or has `revive=N`". `copies.md` exempts "the earlier readings of the same deposit", which is wider than the contract, and is in neither list.
- **What happens.** A curator withdraws a library for one patient's scans. The clean version is refused until it has `--replace=1`, as the lab advises. The next version has those scans again, and `--replace=2` saves it with no word. All 50 are searched.
- **Cause.** `judge_copies` in `verdict/copies.rs` spares a replacement from every deposit of its chain, also from one that a curator withdrew, and for scans that the replaced deposit lacks.
- **Fix.** If a curator withdrew an earlier reading, ask about those of its scans that the named deposit does not have.
- **Probe.** `later_version_revives_what_a_withdrawal_took_out.py`

## Tests

[`later_version_revives_what_a_withdrawal_took_out`](../../checks/probes/removals/later_version_revives_what_a_withdrawal_took_out.py) is expected to fail.
