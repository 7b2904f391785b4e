# G40: A correction that is refused with 409 still takes effect

An independent tester of the core found it.

**Promises.** CTX-3, CTX-2, and so CTX-1. Only a 503 says that a correction "may still take effect".

**How it shows.** No fault, and one node is enough. `POST /v1/deposits?replace=N&tissue=liver` meets `PUT /v1/deposits/N/context` with `tissue=lung`.
The correction gets 409, "deposit M has replaced that deposit", and the replacement gets 201. Deposit M then has `tissue=lung` for good.
In the probe, that was so for 24 of 58 refused corrections with one node, 21 of 64 with three, and 0 of 80 with `control`.

**Cause.** A correction looks for a replacement again at each step after it has entered the ledger, and gave the same refusal as before.
But its version outranks the waiting replacement's on purpose, and the replacement inherits it.

We had made the same mistake with 412. A correction that names a version begins again if a waiting replacement gets a higher one.
It then took its own write for somebody else's, and said that the context "was left as it is".

## Fix

Once a correction is in the ledger, no reply says that nothing was changed while the run may keep it (`may_last` in `lab/machine/requests/context_change.rs`).
It gets 503, "may still take effect". A repeat has written nothing, so it gets the 409 that names the replacement, or the 412 with the present context.

We did not answer 200, since the replacement may have been published without the correction. Nor can the write be taken back, since another node may have passed it on.

## Tests

The quick test is `a_replacement_inherits_each_correction_that_is_not_plainly_refused`, in `lab/tests/simulation/replacing.rs`.
The probe is `refused_correction_is_inherited`. The random schedules missed it, because their checker lets any failed correction take effect. It still does.

## Cost

A correction that meets a replacement may need a second request. `lab context` repeats it by itself, and then shows only the last reply, which says to correct the new deposit. That may have the correction already.
