# GA6: The promise check excuses late answers too widely

It is open. The tester of the fixes at the system's limits found it, in reading the fix of [JN52](JN52-late-answers-fail-no-check.md).

## How it shows

It was only read. A gateway that answered late and then closed its connection would pass.

## Cause

In `checks/promises/answer_rules.py`, `bears_the_ends_stamp` excuses any lateness without requiring a fault at that gateway. `stood_still` accepts any core, whether or not the gateway ran on it.

## Proposed fix

Ask for a fault that stopped the gateway in that time, and for a core that the gateway may use. The stricter rules need many runs first, so that they do not fail by chance.

## Tests

There is none: it is a gap in the tests themselves.
