# F221: a flood of the widest ordinary searches cost another researcher some batches

Found by the audit.

## How it showed

`python3 -m checks.audit.floods --scene nearly_costly` failed. One researcher sends 1,100 batches with a deadline of 60 s, and with the widest options that count as ordinary. Another sends 20 batches a second.
Of those, 74 of 423 were partial or refused at 8bd944f, and 73 of 420 at b6419d2. After the fixes of [C6](C6-long-deadline.md) and [F100](F100-bursts-within-the-allowance.md), it was 11 to 28 of 410. No hit was wrong, and each answer said what it lacked.

## Cause

All the losses fell in the flood's first two seconds. Over 300 of its batches were let in before any cut began. The one leaf was then running, or waiting for a core, all of the time,
and the other researcher's requests and replies stood in line with the flood's. Small labs went missing too, so the large lab's threads were not the whole cause.
With [the leaf's window](F207-identify-loses-a-slow-lab.md) alone, 3 of 410 were still partial, and the longest wait was 0.78 s.

## Fix

A researcher's ordinary batches with a deadline of over a second enter the mesh only so many at a time: the work of 40,000 default spectra at each gateway (`node/src/gateway/pacing.rs`).
That is 8 full batches of the widest ordinary search, or 200 of the default one. The rest wait at the gateway in order, for at most half of their deadline, and then get 429.

In three runs the other researcher lost nothing, and waited at most 0.2 s. Of the flood's batches 330 were served, against 354 and 389 before.

## Tests

`a_burst_with_a_long_deadline_waits_behind_its_own_first_batches_and_nobody_else_does` has the rule, and `checks/probes/floods/nearly_costly_flood_costs_others.py` plays the scene.

## Cost

A high `--parallel` no longer speeds up wide searches with a long deadline beyond that limit. Our clients send a batch again if it gets 429.
A turn also ends when its client hangs up, although the labs still search that batch. Only the gateway's cut restrains a client that does so on purpose.

Batches with the usual deadline do not wait. In one run of the same flood with that deadline, 2 of the other researcher's 409 batches lacked a lab before the gateways' cut had begun.

## Review

`identify` and a wide `search` with `--parallel 64` were complete. No ordinary batch has more than an eighth of the room, so none waits for room that cannot come.
But one slow lab got half of a researcher's batches refused, which is [F332](F332-slow-lab-gets-batches-refused.md). A turn now lasts for a second at most.

The 2 batches of 409 break no promise. They said what they lacked, and LIV-8 has always allowed partial answers in the first seconds of a surge.
