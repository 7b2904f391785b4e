# LM2: A researcher who may search a lab can read most of its contexts

It is open. It stood among the inherent limits of 0.5.0, until a review found that it can be cured.

## How it shows

A researcher who may search a lab can read most of its contexts. Until that is fixed, give no context that [points to one person](../../docs/reference/privacy.md#contexts).

## Cause

A context is shown with its hits, and any spectrum has some hit.

## Proposed fix

A policy like that for sightings could keep contexts and `where` for trusted researchers.

## Tests

The probe `noise_reads_a_labs_contexts` is expected to fail. One batch of 200 spectra of random peaks, at the precursor of the lab's entries, shows all 20 contexts of a guarded lab. A blocked researcher, who is the control, sees none.
