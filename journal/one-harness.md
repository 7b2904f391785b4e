# One folder and one harness for the outside checks

## The problem

The audit, the promise check and the probes stood in three folders, and 374 files of probes and their kits in one of them. Each round of testing had brought a kit of its own.
Reading the 21 kits beside the two recorders showed these copies:

| What | Before | Now |
|---|---|---|
| Starting `up`, and waiting for `mesh.json` | 3, and 3 in probes | 1 |
| Starting and stopping nodes that were set up by hand | 2 | 1 |
| The members' handshake and frames | 4 | 1 |
| Fetching `/healthz` or `/metrics` as text | 6 | 1 |
| Reading one of a node's settings | 6 | 1 |
| `within` | 4 | 1 |
| A relay's loop of accepting | 4, and the proxy's | 1, and the proxy's |
| Stopping a node in a scene | 6 | 3, and the index's |

The copies of the wire were the dangerous ones. A change of the protocol had to find all four, and a hostile message that no longer parses is harmless, so its probe passes.

## The options

The constraint was that no probe's limits, timing, workload or seeds change. Only the last option was built.

| Option | Why not, or why |
|---|---|
| One oracle for both recorders | It would save the most lines, but one mistake in it would blind both. The scorers, rules and records stay apart |
| One class of mesh, one load and one relay for all | The copies differ in ways that are part of the scenes. One `stop` returned after 20 ms and another after 300 ms, which is how long the node is down. One relay shares its rate among connections, and another does not. Merging them changes the tests |
| Near copies of probes as parameters | Each probe is the record of one bug, and reads by itself |
| **Shared mechanisms, with each difference under a name or an argument** | `stop` and `crash`; `SharedLink`, `LongLink` and `NarrowInlet` on one `Relay`; a timeout as an argument, where a kit had its own |

The move came first, by itself. `checks/` is one Python package, so a probe is run with `python3 -m`, and no file edits `sys.path`.
A script then rewrote the probes' imports and calls from a table of old and new names. About 50 probes needed edits by hand.

## Lines of Python and C

| | Before | After |
|---|---|---|
| The harness | | 2,291 |
| The probes' kits | 2,642 | 385 |
| The audit | 4,580 | 4,398 |
| The promise check, with the next level | 4,146 | 4,017 |
| The probes themselves | 14,167 | 14,477 |
| The runner, with its tests | 476 | 596 |
| All | 26,011 | 26,165 |

**It saved no lines.** We had guessed 1,200, with a shared oracle. The shared code fell by 277 lines, from dense untyped text to strictly typed modules. The probes gained more than that in imports, since they now name modules by subject.
What it gains is one place to follow a change of the product.

## What went wrong

- Three files start their probe again in a new network, from `sys.argv`. Under `-m` that names the file, whose imports then fail. They use `sys.orig_argv`.
- The move missed one plain `import admitted_faults`, so that probe crashed until the next change. `checks/run --check` now follows every import, also in the timed probes and the audit, which CI never runs.
- The new `Relay` had a field `is_open`, which overwrote an event of that name in one probe's subclass. mypy found it, run once over all probes with `--check-untyped-defs`.
- mypy did not find that a kit passed a mesh to `leader_of`, which now takes replicas, since an untyped argument fits anything. Two probes failed. So we ran the timed probes too, and did not trust the static check.

## How we know that nothing was lost

All runs used the binary of 97a6e2e2, on a machine whose load stood between 50 and 150.

| Check | Result |
|---|---|
| The list of probes, with their bugs and marks | The same 353 |
| Old and new makers of spectra, MGF and members' messages, on the same seeds | All 540 outputs are equal |
| The 248 probes of CI | 239 passed, and 3 of open bugs failed as expected. 3 showed the two mistakes above, and 3 lacked the Python package. Those 6 passed once that was mended |
| The 98 timed probes, and 6 of the 7 that need an earlier binary, on shared cores | All 105 runs were staged, and none crashed. 96 passed, and 5 were of open bugs. 4 failed on their shares of good batches |
| Those 4, once each on four cores of their own, as they are meant to run | All passed |
| 28 probes on release 0.2.0 | 24 fail. 3 cannot be staged, and `watch_revives_a_run_whose_receipt_was_lost` passes. Those 4 end alike as they were before the move |
| The short promise check | Passed, with the late answers of F31. It caught 46 of 46 planted breaches |
| The upgrade with mishaps, on 4 cores | Passed |
| The upgrade under load, on 4 cores | **Failed.** It needs about 7, and only 7,242 of 11,994 batches were good. See below for its other violation |
| The same, on 8 cores | Passed, with all 6,453 batches good |
| The audit: seed 1, a short run with TLS and a joining lab, 4 cases of removals and 1 flood | No violation. It caught 36 of 36 planted bugs |

`deposit_of_an_earlier_build_is_not_restored` was not run, for want of its binary.

**A finding.** The starved upgrade also broke UPG-5, which does not rest on timing. Two answers called a lab `outdated`, although one of its two nodes had run the new release for 90 s without a fault.
They came 0.8 s after a leaf had restarted. The lab's old node had linked to that leaf first: see [F1372](bugs/F1372-mixed-lab-is-called-outdated.md). No hit was wrong.

## What is still apart

A few probes keep a relay or an HTTP connection of their own, because how it reads or stalls is their scene. The proxy between the nodes of a lab in the promise check runs in its own process, and is not a `Relay`.
That check also writes its own `faults.toml`, and both recorders have their own busy loop.
