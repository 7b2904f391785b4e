# F1371: Across continents, a healthy lab can miss a deadline of one second

Found by the promise check on the `global` network. It is open. No hit is wrong, and each answer names the lab as `deadline`.

## How it shows

Under a light load, single answers lack one to four far labs after 0.93 s, with or without a fault. Two runs on quiet cores each lost a region twice, at 25 batches a second:

| Seed | Drills | Answers | Healthy labs that an ordinary batch lacked at its cut-off |
|---|---|---|---|
| 137001 | Every fourth search | 12,354 | 56 |
| 137003 | None | 12,118 | 1 |

The first also had a storm, and the second a drained region. Look-ups are not counted there. They read the directory first, so they need two trips too.

## Cause

We infer it from that pair, and did not trace single batches. A round trip takes up to a third of a second. A repair is a second trip, and the gateway begins it only when most labs have answered.
That leaves no time for a lost segment to be sent again, or for a third trip to a lab whose pin has moved.

Drills make a tenth of all batches need a repair, which is far more than real guesses do. So a mesh loses much less than the 1% of batches that its goal allows.
The check demands every healthy lab in every batch, and we have left that rule as it is.

## What a researcher can do

`search` and `identify` ask such a lab again. Another program can give a longer `deadline_ms`.

## Tests

Only seed 137001 shows it. We sent 25 batches a second to sixteen small labs on `global`, with a drill at every fourth. With 20 and with 200 spectra a batch, all 1,496 answers were complete.
One more run of the latter had 42 that lacked a lab, but it shared its cores with another probe, so it proves nothing.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Send no guess to a lab that has no time for a repair.
