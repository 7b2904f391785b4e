# F950: whole runs shut out single spectra

Found by a stress test.

## How it showed

Twenty researchers each searched a whole run, which filled the mesh. Of the single spectra that a hundred others sent meanwhile, a half to three quarters got 503.

## Cause

A researcher was light up to 500 spectra a second at one gateway, measured over one second. Twenty runs that share a small mesh each get less than that, and pause when they are refused. So they were the equals of a person with one spectrum.

## Fix

A researcher is heavy from 600 spectra in about ten seconds, and heavy researchers share a quota. [The journal](../sharing-a-full-mesh.md) has the designs that lost.

## Tests

The four tests in `search/tests/overload/whole_runs.rs` failed before the fix, with 9 to 45% good. The probe is `checks/probes/overload/whole_runs_shut_out_single_spectra.py`.
