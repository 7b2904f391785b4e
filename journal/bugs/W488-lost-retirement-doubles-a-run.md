# W488: A restore that lost the retirement of a replacement doubled its run

Seed 33,020,850 of the plan with lost records found it. No release has it.

## Cause

The administrator retired a replacement before it was published, so its predecessor stayed, and was later replaced by another. The directory then went back, and the only ledger that was left had lost the line of the retirement.
Both replacements were searched, until a gateway gave the retirement back, if one had it.

## Fix

A replacement is admitted only while its predecessor has no live heir. So its record proves that every earlier heir had been removed, and a node that finds one live retires it again before it confirms the lab.

## Tests

`a_replacement_whose_retirement_is_lost_does_not_double_the_next_one`.
