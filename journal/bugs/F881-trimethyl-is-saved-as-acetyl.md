# F881: FragPipe's unassigned trimethyl was saved as acetyl

## How it showed

A `K[170]` that only the sequence showed was acetyl, although the calculated mass was 0.036 Da more.

## Cause

The calculated mass was allowed to be 0.05 Da off.

## Fix

FragPipe's must agree within 0.02 Da. The error asks for the exact mass in `Assigned Modifications`.

## Test

`fragpipes_calculated_mass_tells_trimethyl_from_acetyl`, seen to fail without the fix.

## Tried by somebody else

By reading only, and no fault was found. The rule needs the column `Calculated Peptide Mass`, so a table from which it was removed still gives acetyl. A peptide with a mass that is known only roughly gets that much more room.
