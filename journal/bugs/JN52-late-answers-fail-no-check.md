# JN52: A late answer fails neither the short promise check nor any upgrade's

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**A late answer fails neither the short check nor any upgrade.** TIM-1 and TIM-2, which are promise 4, count as "resting on timing". Runs that "passed" had 207, 282, 388 and 452 such verdicts, which were not traced.

## Cause

`TIMED` in `checks/promises/verdict.py`. `--upgrade` sets `--short` in `checks/promises/__main__.py`, and `--strict` does not undo that.

## Fix

TIM-1 no longer rests on timing, so a late 200 fails the short check and every upgrade. Two things could fail a sound build, and each is told apart by evidence in the record:

- A gateway's core can be taken inside its one system call. If a sleeper woke late on a core from before the answer was due until it came, the verdict still rests on timing.
- A gateway that stops closes its idle connections, and Linux dates an unread answer anew when the end joins it. The client now notes that the end had come.

TIM-2 still rests on timing, since a starved machine can keep a refusal or a connection waiting.

## What the runs showed

Both ran on shared cores with a load of 90 to 190, which is far worse than CI's. Neither needed one of the two exceptions.

| Run | Answers | Late | The latest wake of a sleeper | Verdicts that rest on timing |
|---|---|---|---|---|
| `--short --tls` | 42,013 | 6, all from a gateway that was frozen with its clocks (F31) | 177 ms | 82 of LIV-1, in one spell in which one lab was `stalled`, and 1 of FRE-3 |
| `--upgrade-from` 0.5.0, at 60 batches a second | 12,368 | None | 408 ms | None |

The records of the earlier runs with hundreds of such verdicts are gone, so those remain untraced.

## Tests

The planted breach `answer_late_on_a_calm_machine` is half a millisecond late, and counts as caught only if its verdict fails the short check.
