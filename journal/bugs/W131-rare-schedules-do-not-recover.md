# W131: A few schedules with replacements do not end at rest

We ran 60,000 new schedules of the lab's simulation at bf8b81f1, half of `they_do_so_too_if_runs_are_replaced` and half of `no_confirmed_context_is_undone_or_lost`. None lost, revived or doubled a deposit. Six of the first half failed otherwise, and are open.

| Seeds at that commit | What happens | What we know |
|---|---|---|
| 113496, 201833, 202852, 208983 | A file of a withdrawn run stays on a disk | In the first, both nodes had lost their disks. The other three were not traced. In an earlier case the file was a revival without a receipt, whose link the withdrawing node did not know to be the open one. It stayed set aside, and was not searched |
| 204883 | A node goes on lacking a context | It followed two restores of everything, and was not traced |
| 213761 | A restore needs an operator | Two nodes had different unpublished records under one number, and one had had a full disk |
