# F1031: A lone program with many batches in flight and a long deadline wastes half of the mesh

Found in simulation, by asking whether a lone run gets its speed back after it has filled the mesh. It is fixed. 0.2.0 has it too. Each answer names the labs that it lacks.

## How it shows

One program keeps 32 full batches in flight, on a mesh that can search 25 a second. This is the share of that capacity which gave complete answers, from 8 to 48 s, on seed 1.

| Deadline | With the rules of 0.2.0 | With the quota |
|---|---|---|
| 1 s | 88% | 86%: 43% from 8 to 13 s, then 86 to 96% |
| 5 s | 52% | 55%, and 22% of the answers lack labs |

With 16 in flight and 5 s it gets 89%. Our own clients hold their queue to 300 ms, so they should not meet this. That was not run.

## Cause

With 5 s, the quota never begins and the gateway refuses nothing, so the work is lost below it. All the missing labs were `stalled`.
A leaf bears a silence of twice the time for which its labs usually wait. It took that time from their delay, as if each request had 0.6 s, and so found an eighth of it.
Labs that only waited for their core were called stalled, and their other leaf sent them the same work again.

With 1 s, the first quota is not blamed on the load, and ends after 4 s. The mesh then collapses again, which is why full speed takes about 13 s to return.

## Fix

The usual wait is now taken from the time that the requests really have, which gave 71%. It is also remembered for longer in the same proportion, since such labs reply only about once a second. That gave 81, 80 and 80% on seeds 1 to 3, and 79% on seed 1 once the waves had changed.
The rest was the first wave, which was given up after 250 ms whatever the deadline, so that labs searched without thresholds. With a long deadline, its time now counts only after the labs' queue.
Allowing once the reported queue gave 92 to 93% on three seeds, and three times gave 97% or more. We took twice.

## Tests

`a_lone_run_with_a_long_deadline_gets_most_of_the_mesh`, in `search/tests/overload/whole_runs.rs`, demands 80%, and failed until then. `labs_that_wait_long_for_their_core_seldom_pass_for_stalled` holds the first part.
