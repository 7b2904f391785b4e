# JN62: Near its limit the mesh fails abruptly, and a short stop spoils seconds

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** The mesh fails abruptly: failing runs repaired 500 to 750 batches in 7 s, and passing ones about 20. A stop of 250 ms spoils one or two seconds. A surge of wide searches is not refused at once, and nothing goes around a slow gateway. These pages are older than 0.5.0's hurrying.

## Cause

Repairs add urgent work just when labs are late, and a backlog is served oldest first.

## Proposed fix

Send no guesses while labs are late.

## Tests

There is none yet: it showed only on a large mesh near its limit.
