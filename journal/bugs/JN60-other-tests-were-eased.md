# JN60: Several tests were eased, and the property tests have one seed in CI

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Other eased tests.** The limit on true matches that are left out rose from 1% to 1.25%. The test of new heights lost its accepting control. The property tests have one fixed seed in CI. The promise check's nodes got eight cores for four. 138 timed probes run only in `.ci/rest`.

## Cause

Each followed a failure or a change of behaviour.

## Proposed fix

Bring the control back, and draw a new seed for each run of CI.

## Tests

There is none yet: it is a gap in the tests themselves.
