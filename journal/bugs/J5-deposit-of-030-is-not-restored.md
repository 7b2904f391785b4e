# J5, J6: A lost deposit of 0.3.0 was not restored from its file

An independent tester of the readers' fixes found them. Both came from [those fixes](../readers-between-levels.md), and were never released.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| J5 | Two joined tables of fragments, one with a further column, got 409 | The rules of 0.3.0 that we kept lacked its looser test for a repeated header | They have it |
| J6 | A library with a decoy and `--fixed-modification` or `--preset` got 409, whether its deposit was lost or held | The command converted it by today's readers only | If the lab knows these very sources with other entries, the command sends what 0.3.0 made of them |

The second upload never asks for a replacement, so the lab takes it only if it has the deposit's digest. The receipt offers `--replace`. What is left is [J16](J4-readers-of-two-releases-disagree.md).

## Tests

`the_readers_of_0_3_0_pass_over_a_shorter_header` and `a_library_that_0_3_0_converted_with_a_decoy_is_confirmed_restored_and_replaced`.
The probes are `joined_table_of_030_is_not_restored.py` and `deposit_of_030_with_a_flag_is_not_restored.py`.

## Cost

Such a library is converted and sent twice.
