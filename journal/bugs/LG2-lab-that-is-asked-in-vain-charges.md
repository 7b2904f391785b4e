# LG2: A lab that is asked although no window touches its bins charges for that

It is open. It is what remains of [Q13](Q13-search-outside-a-labs-precursors-is-charged.md), which a test that failed now and then showed.

## How it shows, and why

In a new mesh on very busy cores, such a search was charged in about 6% of runs. `admit` in `search/lab/leaf_link.rs` charges whenever a spectrum reaches the lab, so the search is free only while a gateway or a leaf can rule the lab out.

## Proposed fix

The lab judges by its own bins before it charges. `SearchableState` does not have them yet.

## Tests

None shows it at will.
