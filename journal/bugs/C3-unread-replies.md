# C3: a lab's unread replies filled a replica

Found by the testers of 8bd944f.

## How it showed

A lab that asked for its records and did not read them held 115 MB on each connection, and could open 256. The probes are
`checks/probes/floods/lab_unread_replies_fill_replica.py` and `checks/probes/floods/one_lab_exhausts_a_replica_with_unread_replies.py`.

## Cause

A call stopped counting against its lab when its reply was made, and against its connection when the reply was queued.

## Fix

The queued frame now owns both permits, so they end when its last byte is sealed for the socket, or with the connection. That holds for every
service that answers calls, and for refusals too. Only four of a lab's calls may be pages of its records, which can take megabytes.
A lab's node keeps its 16 newest links to a replica, which bounds what waits in sockets.

## Tests

`a_call_is_charged_for_until_its_reply_has_left` in `net`, and `unread_pages_stop_further_pages_and_nothing_else` in `directory`.

## Cost

A lab with over four nodes that all read their records at one replica reads them in turns.

## Review

Both probes still stage their scenes after the wire version changed, and pass. By reading, a lab can ask for no large reply but a page of its records.
