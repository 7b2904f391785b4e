# H10: A look-up with contexts covered a lab without a deposit that had a receipt

An independent tester of the core found it, in a record of random faults. Release 0.3.0 has it.

## How it shows

A gateway cannot read the directory, and has heard of neither a lab's latest deposit nor its latest withdrawal. A look-up with `context: true`, as the command and the page always send, then says that nobody holds the new peptide.
With busy curators that was so in 174 of 589 look-ups, and in none of 787 searches.

## Cause

The lab named its later state, and refused the look-up as `Ahead`. It then waived the contexts, as it did for any obstacle, and checked the request again. That check took a pin with a named state for one that had moved.
The gateway in turn took what the lab had searched for all that it had.

## Fix

A request whose pin did not move stays refused. And since a lab may stay on 0.3.0, a gateway takes the most that a lab names as its word, whatever it has searched.

## Tests

`a_look_up_that_waives_its_contexts_is_still_not_searched_at_an_old_pin` and `a_lab_that_searches_less_than_it_names_is_asked_for_all_of_that` in `search`, and the probe `lookup_with_contexts_lacks_a_saved_deposit`.

## Cost

If two of a lab's nodes answer a hedged request, and only one knows of a later deposit, the lab is now asked again.
