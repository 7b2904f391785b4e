# LM3: New gateways still get the precursor bins of a withdrawn deposit

It is open. It stood among the inherent limits of 0.5.0, until a review found that it can be cured.

## How it shows

The precursor bins of a withdrawn deposit stay in the lab's list for good, and every new gateway gets them. Nobody can call them back from those who have seen them.

## Cause

A lab's list of bins only grows.

## Proposed fix

Drop the bins that no live deposit has from the list.

## Tests

The probe `new_gateway_gets_withdrawn_bins` is expected to fail. It reads the directory from its beginning with a gateway's key. The lab has one bin before a deposit, and eleven after that is withdrawn. In the control the withdrawn deposit had no precursor of its own.
