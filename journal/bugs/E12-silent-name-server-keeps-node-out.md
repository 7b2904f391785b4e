# E12: a silent name server or address kept a node out

Found by the testers of 8bd944f.

## How it showed

With the first of two name servers silent, or the first of a name's two addresses, a lab never reached its leaf, though other programs did (`checks/probes/operating/dead_name_server_keeps_lab_out.py`).

## Cause

One limit of 5 s covered the look-up, each address in turn, and the handshake. The resolver alone waits 5 s for a silent server.

## Fix

- The 5 s begin after the look-up, which has the resolver's own limits.
- If a look-up takes over half a second, the name's last known addresses are used, and the look-up goes on for the next dial. So a slow resolver delays only a node's first dial.
- Each further address is tried 250 ms after the one before, and the first to finish its TLS handshake wins. Only that one greets, so the peer sees one link (`net/src/dialling.rs`).

## Tests

`a_silent_address_does_not_keep_the_next_from_being_tried` and `a_slow_name_server_is_waited_for_once_and_a_move_is_still_noticed`, in `dialling.rs`.

## Cost

A far host with several addresses may see a handshake that is then dropped.

## Review

The probe passes, and reading found no fault. A look-up that fails at once is still an error, and does not fall back on the last known addresses.
