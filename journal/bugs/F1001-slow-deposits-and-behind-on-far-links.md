# F1001: Across regions, healthy labs are slow to take deposits, or are `behind`

Found by the promise check with `--wan global`, on seeds 91002 and 92102. It is open, and not traced. Nothing was wrong or lost. We have not run that on 0.2.0, so it may be older.

## How it shows

On seed 92102, with five replicas on 12 cores, 333 deposits, withdrawals and corrections at healthy labs failed or took too long. Those that we read took 10.2 to 12.4 s, and succeeded.
In one spell, a lab of three nodes was `behind` 197 times, at least a minute after its last fault. On seed 91002, two labs were `behind` until 9 s after a restore, and healthy labs were `unproven` at the cut-off 7 times.
