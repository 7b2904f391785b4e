# F233: answers stay partial for over 5 s after a far-flung directory restarts

Found by the audit.

The fixes of [F30](F30-restored-directory-obeys-revoked-keys.md) and [F116](F116-behind-as-the-directory-returns.md) caused it together.

## How it showed

`checks/audit/all` failed on its three meshes with `--wan global`. After a majority of the replicas had been down for 13 s and restarted, answers had `stale_members` for another 5.0 to 6.6 s, where the audit's L3 allows 5.
On its two local meshes that took at most 3.5 s. The probe measures 6.2 to 6.4 s, and 1.9 s at 8bd944f.

`checks/audit/chosen` and `checks/audit/directed` failed in the same way. Most of their failures came after a crash of every node, which has another cause: [F340](F340-far-labs-late-after-a-blackout.md).

## Cause

Three waits follow each other. The replicas need about 2.4 s to find each other and elect a leader. They then turn gateways away for 2 s (`HEAD_START`).
And a gateway that has read the new era goes on as in an outage for 1.5 s (`SETTLE_NEW_ERA`). Its read takes the rest.

## Fix

The waits stay, and if only the directory has restarted, answers no longer depend on them. Since [F140](F140-two-frozen-machines.md), an answer for which the labs vouch is `complete` if a majority of the replicas says that no lab has joined.
A replica now says so as soon as it serves, in a new era too, if it has all that the gateway had read. A gateway asks twice a second. For 6 s after the first yes it also asks for each batch, although its view has expired.
That question was too weak, which was [F515](F515-expired-view-is-complete.md).

## Tests

`a_majority_says_whether_a_lab_has_joined_even_after_a_restart` in `crates/directory/src/tests/glances.rs` has the rule, and `checks/probes/coverage/far_directory_is_felt_after_its_restart.py` the time, which is now 2.7 to 2.9 s.

## Cost

For the 2 s after a restore, a gateway whose key was revoked can learn whether a lab has joined. A restore that has lost anything that the gateway had read still takes all three waits.

## Review

[F140's review](F140-two-frozen-machines.md#review) has the flaws in the replicas' word, and the runs in which a lab joined just before all replicas died. No answer was `complete` while a majority was down.
In four runs under steady deposits, all replicas were down for 3 s, and every answer from 5 s after their restart was `complete`. The probes of F233, F116 and F94 pass.
