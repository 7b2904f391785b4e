# F780: `10,000` in a table was read as 10

Found by a tester, by reading. It came with the reading of decimal commas, and was in no release.

## How it showed

A spreadsheet can save a library's intensities with separators of thousands. `10,000` then became 10.0 beside a true `950`, so the spectrum was saved with wrong intensities, and no error.

## Fix

A peak's m/z and its intensity must have the same decimal mark, and the error says to save the table without separators of thousands. That also catches the German `10.000` beside decimal commas.
Only intensities are whole numbers above a thousand. A mass with both marks is no number, and was an error already.

A first rule, for every number of every table, refused a comma before three digits if the row had a decimal point anywhere. It could not catch the German form, since a list such as `3,5` may stand beside an m/z with three decimals.

## Tests

`a_separator_of_thousands_is_not_taken_for_a_decimal_comma`. It was not run without the fix.

## Tried by somebody else

On a running lab of 0ddfebd2, `10,000`, `10 000`, `1,234.5` and the German `10.000` and `1.234,5` were each refused with their cell named. A German table without separators was saved. MGF and MSP refuse `10,000` too.

One case remains: `10,000` beside an m/z that is a whole number is still saved without an error, since that m/z has no mark to compare. Another such intensity in the file, beside an m/z with decimals, would refuse it.

That is mended: the precursor's mark then counts, or else the point. The test has the case, and failed on it before.
