# Y2, Y4, Y6: `follow` printed a withdrawn match, lost contexts at a stop, and withheld a match

Found by an independent tester of the fixes of identification. All three came from [the fix of I1](I1-blank-is-identified-beside-a-rich-run.md), and were never released.

## How it showed

- Y2: A match was printed 19.5 s after its deposit was withdrawn. The probe is `follow_prints_a_withdrawn_deposits_match`.
- Y4: After a stop within a round, matches had no context and no contact. The probe is `stopped_follow_loses_context_and_contact`.
- Y6: A match that became confident when its file was cut to whole batches was not printed. The probe is `follow_does_not_judge_a_shortened_file_again`.

## Cause

Printing had moved from each batch to the end of the round, but still assumed that an answer had just come. It trusted the coverage of the earlier batches,
took contexts and contacts only from this round's answers, and judged again only after new hits.

## Fix

The state has all that a line needs, and whatever drops a batch has the file judged again. Between judging and printing, `follow` asks for the current coverage, which costs no budget.
It leaves out a hit whose deposit is retired, whose lab is no longer covered, or whose lab has refused access to a later batch. The next round searches such a batch anew.

We decided against searching each match again before it is printed. That would give a fresh context, but a file that uses up a lab's budget every day might then never print.

## Tests

The last three tests of `python/tests/test_each_file.py`. Each failed without the fix.

## Cost

A round that judges makes one more request, and the state is a little larger. A context that was corrected between the search and the printing is printed as it was.
A lab's block is noticed only if that lab declines a later batch.
