# U11, U13, U20: Python hung after a fork or in a pool, or ended a run for one charge

Found by an independent tester of clients.

| Id | How it shows | Cause |
|---|---|---|
| U11 | Once a process has called `variants`, a forked child that calls it never returns, even with a new `Client` | `python/native/variants.rs` uses rayon's global pool, whose threads a child lacks. Only the tokio runtime is made anew |
| U13 | A wrong token or a misspelt lab in a worker of `multiprocessing.Pool` ends the parent's thread of results. `map` never returns | `Rejected` in `errors.py` takes two arguments and passes one to `Exception`, so it cannot be unpickled |
| U20 | In spite of `skip_invalid`, a charge over 255 raises `Rejected`, and an infinite one a bare `OverflowError` | `spectra.py` has no upper bound, and does not catch that error |

## Fix

`variants` has a pool of threads for each process, made as the runtime is. `Rejected` says how it is pickled. A charge over 255, or a number that overflows, is a fault of its spectrum.

## What is left

Each of these was seen once. A spectrum with `id=0` gets the id `index=N`, a charge of NaN is called faulty, and `k=numpy.int64(3)` raises `TypeError`.

## Tests

`python_variants_hang_after_a_fork.py`, `python_rejection_hangs_a_pool.py`, `python_faulty_charge_ends_a_run.py`, and `test_a_rejection_can_be_pickled` in `python/tests/test_clients_alike.py`.
