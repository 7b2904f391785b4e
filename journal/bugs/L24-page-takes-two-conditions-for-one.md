# L24: The page took two conditions for one value, and found nothing

Found by an independent tester of clients. 0.3.0 has it too.

## How it showed

For `organism=human origin=clinical`, the page searched for an organism called `human origin=clinical`. It showed no hit and no error, and its note read as if both conditions were obeyed.

## Cause

`whereOf` in `web/context.js` splits a condition at its first `=`. The command refuses a second one.

## Fix

The page refuses it too, before a search or a look-up, and shows where the semicolon goes. The package takes a dictionary, and so has no such text to split.

## Tests

`page_takes_two_conditions_for_one_value.py`, and `test_the_page_refuses_two_conditions_without_a_semicolon` in `python/tests/test_clients_alike.py`.
