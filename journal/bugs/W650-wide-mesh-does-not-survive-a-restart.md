# W650: A mesh with hundreds of aggregators did not come back after a restart of all its nodes

The run at full size found it. It is fixed, and [the journal](../directory-at-full-width.md) has the causes and the measurements.

## Tests

`few_keepers_bring_every_word_and_many_do_not_flood_the_leader` and `work_is_not_repeated_until_it_has_rested`. The fault itself needs `bench scale` on several machines.
