# C9: revocations took over 10 s

Found by the testers of 8bd944f.

## How it showed

A request whose body was held back was searched 30 s after its token was revoked (`checks/probes/access/revoked_token_still_searches.py`). With one replica
frozen, the labs that waited on it stayed linked to a revoked leaf for 20 s (`checks/probes/access/lab_hears_of_revoked_leaf_after_20_s.py`).

## Cause

A gateway checked the token when the head of a request came, and again only during a costly search. A lab let its replica hold a check-in for
up to 20 s, and took silence for normal until then.

## Fix

A gateway checks the token of every request under way twice a second, from its head to its answer. A lab's check-in waits at most 4 s. After a
failure a node asks the next replica for an answer at once, and does not pause if the failure itself took time. So it gets past two frozen replicas in 8 s.

## Tests

`a_request_whose_body_is_held_back_ends_with_its_token` in `cli/tests/operating/revoking.rs`, and
`a_lab_would_get_past_two_frozen_replicas_within_ten_seconds` in `directory/src/tests/revoked_keys.rs`. The second adds up the waits that a lab asks
for, and the probe measures the time.

## Cost

An idle lab wakes every 3 s in place of every 15 s. For 2,000 labs that is about 670 check-ins a second in place of 130, shared among the replicas, and none goes through the log.

## Review

Both probes pass. By reading, every route of a gateway that searches or reads a body goes through the one function that checks the token again.
