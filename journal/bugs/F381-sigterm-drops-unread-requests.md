# F381: at SIGTERM a gateway dropped the requests that it had not yet read

Found by the promise check, seed 7101.

## How it showed

A gateway got the signal just after a pause, and closed 276 batches without a status that had been sent whole before it. `checks/probes/deadlines/sigterm_drops_unread_requests.py` shows it, also without a pause.

## Cause

The port was closed with connections still in its backlog, and a connection whose request lay unread in its socket was closed as idle.

## Fix

The server accepts until its backlog is empty, for at most a second. Each connection is then read for 0.3 s more before it counts as idle, and every response says that the connection ends.

## Tests

`a_server_that_stops_answers_the_requests_that_it_had_not_read` in `net/src/http/tests.rs` fails without the fix.

## Cost

A gateway with idle connections takes 0.3 s longer to stop.
