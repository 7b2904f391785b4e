# TL4: The page's bundles are refused, although their gzip fits the socket

The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** `limits.md` refuses an answer that is longer than its socket's room, and says "Gzip counts as what is sent."
- **It takes** no fault. The web page bundles four full batches with `k` of 60 or more, at a gateway with `net.core.wmem_max` of 4 MB. By the code, an older kernel's limit is 1 MiB of JSON for each, which is `k` of about 40.
- **What happens.** With `k` = 100 and a deadline of 20 s, all four got 503 with `fits` of 89. Their reply would have 1.5 MB, and the socket takes 6. Each has spent its budget, and its parts spend that again. Sent one at a time, all are answered.
- **0.5.0** does not have it.

## Cause

`head_of_each` (`crates/node/src/gateway/bundle_endpoint.rs`) removes `Accept-Encoding` and divides the room by four. So `check_answer` holds each search's plain JSON against a quarter of the room, and now refuses whatever the deadline.

## Fix

A bundle's searches keep `Accept-Encoding`, so each is judged as gzip against its part of the room, and stays plain until the bundle is packed (`PackedLater`).
An answer of up to 1 MiB counts as a quarter of its length, and a longer one is packed to measure it. One check of the whole was not built, since a refusal must belong to one search.

## Tests

The probe [`bundle_is_refused_although_its_gzip_fits`](../../checks/probes/deadlines/bundle_is_refused_although_its_gzip_fits.py), and `a_bundled_answer_stays_plain_and_is_judged_as_it_will_be_sent` in `crates/node/src/gateway/caller.rs`.

## Cost

A bundled answer of over 1 MiB is packed twice.
