# X47: A replacement stays synthetic although its SDRF file says `not synthetic`

It is the part of [X32](X32-corrected-sheet-leaves-a-run-synthetic.md) that the fix of [X42](X42-not-synthetic-removes-other-origins.md) brought back, as the author of that fix noted. It is open.

**Promise.** CTX-3, CTX-6.

**How it shows.** A deposit with the origin `synthetic` is replaced with a sheet that says `not synthetic` and gives no other value. The replacement inherits `synthetic`.
`deposit` warns of that, and `lab context --sdrf` removes it.

**Cause.** An upload that gives no value inherits the old context. It can unset a whole field, but cannot name one alternative, and the command does not know the old origin (`cli/depositor/context_flags.rs`).

**What failed.** X32's fix unset the whole origin. A replacement then lost `clinical` with no warning, which was X42.

**Mend.** Let an upload name an alternative that it does not inherit, or have the command correct the context after the receipt.

## Tests

The probe `replacement_stays_synthetic_against_its_sheet` is expected to fail, and its control to pass.
