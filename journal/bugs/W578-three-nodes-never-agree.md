# W578: A lab whose nodes came back with two histories stayed unconfirmed

Found by the lab's simulation, in seeds 90,035,091, 90,334,314 and 91,609,129 of `abandoned_histories_come_back`.

## How it showed

Two nodes had a short history, and the third a long one that it knew to be published. All three kept answering, and the lab was never confirmed.

## Cause

The two had ended their hearing, and waited for the third to report a loss. It had since come back with records that outranked theirs, and could report nothing until a peer had copied those. Only a hearing makes a node give way.

## Fix

A pass that is giving back fails as soon as a peer outranks it, and so begins again with a hearing.
We first meant to count every peer of another history as failed. But an upload that has met another reading waits for just such a peer to give way, and the waiting nodes would still not have heard it.

## Tests

`nodes_of_two_histories_do_not_wait_for_each_other_for_ever`, in the simulation.

## Cost

None in a lab with one history.
