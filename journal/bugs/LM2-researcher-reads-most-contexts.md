# LM2: A researcher who may search a lab can read most of its contexts

It is open. Found by a review of the inherent limits of 0.5.0, which had it.

## How it shows

A researcher who may search a lab can read most of its contexts. Until that is fixed, give no context that [points to one person](../../docs/reference/privacy.md#contexts).

## Cause

A context is shown with its hits, and any spectrum has some hit.

## Proposed fix

A policy like that for sightings could keep contexts and `where` for trusted researchers.

## Tests

There is none yet: it was taken for a limit, and no probe is written yet.
