# L15: Comet's fixed and variable masses at one site were saved as two modifications

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

Heavy dimethyl was saved as `K[+8.044370][Dimethyl]`, so a look-up of the true peptide found nobody. In a real search, 182 of 675 entries differed between the text table and the pepXML.

## Cause

Each item of Comet's list was resolved by itself.

## Fix

The masses of one site are added before they are named, and a sum of zero is no modification. That alone left the variable mass that the modified sequence shows, so the plain sequence is taken there.

## Tests

The probe `comets_fixed_and_variable_masses_are_not_added` fails without the fix. The crate's test is `comets_masses_at_one_site_are_added`.

## Cost

Two real modifications of one site become one mass, as they do from pepXML.
