# TL4: The page's bundles are refused, although their gzip fits the socket

It is open. The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** `limits.md` refuses an answer that is longer than its socket's room, and says "Gzip counts as what is sent."
- **It takes** no fault. The web page bundles four full batches with `k` of 60 or more, at a gateway with `net.core.wmem_max` of 4 MB. By the code, an older kernel's limit is 1 MiB of JSON for each, which is `k` of about 40.
- **What happens.** With `k` = 100 and a deadline of 20 s, all four got 503 with `fits` of 89. Their reply would have 1.5 MB, and the socket takes 6. Each has spent its budget, and its parts spend that again. Sent one at a time, all are answered.
- **0.5.0** does not have it.

## Cause

`head_of_each` (`crates/node/src/gateway/bundle_endpoint.rs`) removes `Accept-Encoding` and divides the room by four. So `check_answer` holds each search's plain JSON against a quarter of the room, and now refuses whatever the deadline.

## Proposed fix

Judge a bundle's searches as gzip if the bundle accepts that, and check the packed reply once against the whole room.

## Tests

[`bundle_is_refused_although_its_gzip_fits`](../../checks/probes/deadlines/bundle_is_refused_although_its_gzip_fits.py) is expected to fail.
