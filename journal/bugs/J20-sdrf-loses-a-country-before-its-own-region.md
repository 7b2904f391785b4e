# J20: An SDRF lost a country before its own region

An independent tester of the clients found it. It came from [the fix of the SDRF's countries](J3-sdrf-gives-a-wrong-context.md), and is not in 0.3.0.

## How it showed

`Sierra Leone: Northern` or `Nigeria: Niger` gave a warning and no country, and `lab context --sdrf` erased the right one.

## Cause

`country_in` let the region after the colon object, as a qualifier, a state of the USA or another country.

## Fix

After a country and a colon, its north, its south and six listed regions with a namesake no longer object. Trusting whatever stands before a colon would have brought back `Sudan: South` and `Niger: Nigeria`.

## Tests

The probe `sdrf_loses_a_country_before_its_own_region` fails without the fix. The crate's test is `no_part_of_a_place_may_speak_against_its_country`.

## Cost

A namesake region that the list lacks still gives a warning and no country.
