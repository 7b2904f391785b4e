# X47: A replacement stays synthetic although its SDRF file says `not synthetic`

It is the part of [X32](X32-corrected-sheet-leaves-a-run-synthetic.md) that the fix of [X42](X42-not-synthetic-removes-other-origins.md) brought back. It is fixed.

## How it showed

A deposit with the origin `synthetic` was replaced with a sheet that says `not synthetic` and gives no other value. The replacement inherited `synthetic`, since an upload could only unset a whole field.

## The fix

An upload can name a value that it does not inherit, in the header `SpectraMesh-Not-Inherited`. A lab of 0.4.0 ignores that, and the command then still warns.

## Tests

The probe `replacement_stays_synthetic_against_its_sheet`, and `a_replacement_inherits_no_value_that_it_names` in `simulation/replacing.rs`.
