# An accepted loss, without the directory

## The problem

`chaos --seed 1799554796 --seconds 120` lost 156 of 2,489 batches at 141b03b0, on eight quiet cores that three runs shared.

| Kind | Batches | Cause |
|---|---|---|
| `behind`, at one gateway | 104 | It was paused while a lab lost deposits in a restore and its curator accepted that. It woke in an outage of 14 s |
| `behind`, and then `damaged` at all gateways | 24 | The directory was restored again, from before the acceptance. That gateway reported the same loss, which had to be accepted twice |
| `deadline` and `overloaded` | 18 | Thin links and slow aggregators, mostly while their twins were down |
| Refused | 6 | The same gateway, in the 3 s in which a waking one tries the directory |
| Others | 4 | |

So one cause had 128 ([W460](bugs/W460-gateway-sleeps-through-an-acceptance.md)).

## What we built

A replica signs a notice when a lab has no open loss left (`directory/state/notices.rs`), and aggregators pass it on as they do the others. It has the accepted records, the lab's hash and retirements now, and the eras that were over by then.
The gateway moves its pin there, and its witness too. The lab must still vouch. So the gateway ends as if it had read the directory once and had been judged.

**The hard part is to know that the acceptance is later than the sighting.** Eras have random names, and a notice can be old.

| Option | Outcome |
|---|---|
| The gateway has not heard of this acceptance | Unsafe. It may come from a history that a later restore has abandoned |
| The lab says that it is in the notice's era now | It needs a request of its own. One node of a lab can also be cut off in an era that the gateway has left |
| The gateway's era is an ancestor of the notice's | Sound, but it fails whenever the directory restarted between the backup and the restore |
| **An ancestor, or an era whose opening the keepers have given back** | Chosen. An era runs only once, so it cannot hold the record of a later one |

## Wrong guesses

- **"An empty pin will do, since the lab names its state."** The first draft passed its scenes. But it gave up the deposits that the lab had kept, too, so a second loss would have been silent at that gateway. Hence the hash in the notice.
- **"Only the pin is wrong."** The trace showed the second acceptance. The witness must also count the acceptance as heard, or it would later excuse a loss of what came after.

## What is left

The notice lasts only until the directory next restarts, and an aggregator of 0.4.0 does not pass it on. None is made for a lab that is unconfirmed when the keepers check in.
A gateway that has read the era, and is cut off between the finding and the acceptance, keeps the lab `damaged`. In all these cases the lab is missing at that gateway until it reads the directory, as before.

