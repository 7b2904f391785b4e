# Our clients handed on late answers

## The problem

A gateway that is stopped at its write [answers late](overload.md#the-gap-before-the-write), and we had written that our clients
enforce the deadline. No test said so. We wrote one that stops a gateway in the middle of its answer, until 5 ms after the deadline.
**All three clients handed the answer on.** Each had only a time-out: the deadline and 0.5 s in Rust, 1 s in Python and 5 s in the
browser. The first two doubled it after each failure, and Python's ran anew for every read.

## Options

A client cannot tell a late gateway from a long way. The gateway's deadline runs from the request's arrival to its write.

| Option | |
|---|---|
| A smaller allowance for the way | Some late answers still pass, and far clients still lose some |
| The gateway looks at the clock after its write, and confirms with one more byte | That byte can be late too, and so the answer is |
| Drop whatever comes after the deadline | A client 100 ms away would never get an answer that ran to the cut-off, at 930 ms |
| Always give the gateway less time | Everybody's batches would lose labs, for the sake of a few |
| **Drop it, and give the gateway an eighth less for each late answer of that batch, down to half** (f80a256) | Nothing changes while answers are on time |

The clock runs from sending the request to having read the answer. The old time-outs stay, so that a refusal's reason is still heard
and the connection can be used again.

## What it costs

A far client whose batches all run to the cut-off sends each twice or more, since the shorter deadline is not remembered from batch to batch.
A client on a line that needs over half the deadline gets an error that names `--deadline-ms`, where it used to get late answers. A starved
client drops answers that reached its machine in time. We measured none of these.
