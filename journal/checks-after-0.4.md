# The checks of the redesigns after 0.4.0

| Check | Code | Result |
|---|---|---|
| A mesh of the real 0.4.0 upgrades under load (`--upgrade-from --strict`) | e5daa60d | It passes. All 6,725 batches during the upgrade were good, with 190 replacements before and 209 after. 23 times a deposit at a healthy lab got 503, in the cases that we saw because a node of the other release had read the same file by its own revision. The check counts those among the verdicts that rest on timing, though they do not |
| The same with `--records`, or `--mishaps` | | Not run to its end, and not run |
| New schedules of the lab's simulation | Before the last fixes | 96,000, 120,000 and 60,000, and not the million that was the aim. The first two found W130 and W140. The last lost, revived and doubled nothing, and six failed otherwise (W131). Two later seeds each found a bug, which is fixed |
| The whole promise check, the audit, `plant-bugs` | | Not run, but for part 2 of the first on busy cores, which failed there |
| A tester for each redesign, on real processes | Before the last fixes | All four found real faults: W200 to W203, W210 and W211, W220 to W226, and W230 to W236 |

## The code grew

The aim was to remove more source than the redesigns add. They added thousands of lines more than they removed. Dropping 0.3.0 removed 417 under `crates/*/src`, and the new replacements about broke even.
The hashes and the single request added about 830, handovers and the small fixes about 810, and the tip and the set-aside files about 1,000. The triage's estimates counted what a design deletes, and little of what it needs.

## Seen, and not yet filed

- The first command that compares scans at a lab of 50 million would wait about 100 s, by extrapolation. After a withdrawal, a lab of 2 million took 128 small files a second, where 0.4.0 took 192. Both are from a debug build on busy cores.
