# F1032: A very thin line to a region carries far less than it could

Found by checking a limit that was eased. It is open. It costs only that region's coverage, which was next to none in 0.2.0.

## How it shows

A region's lines can carry 15% of the batches, and it is covered in 6.3%. The goal is as many as the line can carry.

## Cause

One full batch takes four times the delay that the cut aims at. [The journal](../congested-lines.md) has the designs that were tried.

## Tests

`the_thinnest_lines_carry_most_of_what_they_can`, in `search/tests/overload/congested_lines.rs`, is an expected failure. It has the first limit, three quarters of the line.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Scale both limits by a frame's time on the line.
