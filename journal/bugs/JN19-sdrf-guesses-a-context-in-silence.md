# JN19: An SDRF file gives a guessed context with no warning

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use, with odd SDRF files.** `Jamaica, Queens` passes for a country, a control under a lab's own name for a disease, and a file with no tag gets the smallest TMT set. Filters then mislead.

## Cause

Lists of words in the reader of SDRF.

## Proposed fix

Leave a guessed field out, with a warning.

## As the tester of suspected losses staged it

- **Promise.** CTX-6.
- **What happens.** `Jamaica, Queens` gives Jamaica. `cohort B reference` pooled with a gap gives that as the disease. TMT126, 127N and 127C with no tag give `TMT10plex`, so a filter for TMTpro misses such a run. Only the last is likely in real sheets.
- **Fix.** Warn of each guess, or leave the field out.
- **Probe.** `sdrf_guesses_a_context_in_silence.py`

## Tests

[`sdrf_guesses_a_context_in_silence`](../../checks/probes/readers/sdrf_guesses_a_context_in_silence.py) is expected to fail.
