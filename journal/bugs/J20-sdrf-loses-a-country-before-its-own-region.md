# J20: An SDRF loses a country before its own region

An independent tester of the clients found it. It came from [the fix of the SDRF's countries](J3-sdrf-gives-a-wrong-context.md), and is not in 0.3.0. It is open.

## How it shows

In an SDRF, `Sierra Leone: Northern` or `Nigeria: Niger` gives a warning and no country, and `lab context --sdrf` erases the right one.

## Cause

`country_in` lets the region after the colon object, as a qualifier, a state of the USA or another country.

## Tests

The probe `sdrf_loses_a_country_before_its_own_region` is expected to fail, and its control to pass.
