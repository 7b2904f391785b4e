# W650: A restarted directory of hundreds of keepers can need minutes to open

It is open in part. The run at full size found that a mesh with hundreds of aggregators did not come back after a restart of all its nodes. [The journal](../directory-at-full-width.md) has the causes that 0.5.0 mended.

## Raft waited behind the members

With those mended, the replicas still lost their leader at least three times in the first 40 s. Raft's tasks and its links shared one queue of tasks with 2,700 callers, so on a busy machine a heartbeat waited longer than an election's time-out.

A replica now has two threads for Raft and the links between replicas. An accepted link is moved there, and a dialled one is made there, whoever makes the first call. Only the keepers' words, which grow with the mesh, go back to the members' threads.
We did not put the members on the new threads instead: their handshakes belong to the one listener, and would have stayed beside Raft.

It costs two threads, and a hop between threads for each call that needs Raft. We have not timed that, nor run it at full width.

## What is still open

- If one of 672 keepers alone reaches the directory, it needs four minutes to bring the words of half. A panel of a few dozen keepers would end that.
- Every lab gets the whole chart of the tree at each change, which is about 84 MB at full size by our count.
- A replica's first handshake with another still waits behind those of the members.

## Tests

`few_keepers_bring_every_word_and_many_do_not_flood_the_leader`, `work_is_not_repeated_until_it_has_rested` and `a_leader_stays_while_its_members_keep_it_busy`.
[`crowd_of_callers_unseats_the_leader`](../../checks/probes/directory/crowd_of_callers_unseats_the_leader.py) has 2,700 connections at three replicas on one busy core. The term rose from 2 to 4 on 0.5.0, and stayed in both runs with the threads.
What is still open has no test.
