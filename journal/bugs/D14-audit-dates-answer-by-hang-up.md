# D14: the audit dated an answer by the hang-up that followed it

Found by the testers of 8bd944f.

## How it showed

Seed 19 of the audit found two answers 5 and 7 ms late (finding 21). Against a capture of the packets, 34 of 37 such answers had come in time.
`checks/probes/deadlines/audit_dates_an_answer_by_the_hang_up.py` stages it.

## Cause

The audit sent `Connection: close`, and Linux dates unread bytes anew when a FIN joins them. A starved client thus saw the time of the gateway's close.

## Fix

The audit's client no longer asks the server to close. It reads until the reply is whole by its own length, and then hangs up itself. It has a receive buffer for the longest answer,
so that its own starvation cannot hold an answer back either.

The old check was wrong, and the new one is as strict: from the request's last byte to the kernel's stamp on the answer's last, with no allowance. It now also works over TLS,
where the gateway's time in the handshake is added.

## Tests

`python/tests/test_audit_wire.py` shows that a prompt answer is dated in time and a late one late, while the client does not run. `audit.planted_bugs` has `late_by_its_handshake`.

## Cost

None.

## Review

The old client was wrong: it read on until the hang-up, and dated the answer by that. The new one takes the kernel's stamp on the answer's last bytes, with no allowance, and T1 and T3 have only gained cases.
The floods' ordinary batches no longer ask for a close, and their floods send what they did. The probe passes.
