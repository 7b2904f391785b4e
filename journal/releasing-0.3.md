# Can a consortium take 0.3.0?

We promise that a program which follows the documents of 0.2.0 keeps working, and that every release's data opens whole. Until now, each author had judged that for their own change only.
Nobody had built the wheel with zig, either.

## The guides of 0.2.0

Reading the changelog shows only the breaks that somebody noticed. Running the examples once shows only that they exit with 0. So we ran them three times on real spectra, and compared:
0.2.0 alone, 0.3 alone, and the command and Python package of 0.2.0 against a mesh of 0.3.

That covered the 48 commands in the README, the guides and the API's page at 08a89b51, and their Python examples. We compared exit codes, JSON fields, the places of columns, the names of metrics,
Python's names and parameters, and the hits. We also compared all 539 flags, and ran the old `deploy/rehearse`, with its hand-written configurations, on the new binary.

| What differs | What users gain |
|---|---|
| The API page's own `PATCH /v1/policy` gets 428 | A late request cannot undo a block |
| A second `admin add-researcher ada` fails | A newcomer cannot inherit a lab's trust |
| `--replace-withdrawn` is gone | `--replace=NUMBER` cannot revive the wrong deposit |
| The metric `roll_calls_total` is gone | Nothing, but only 0.1 documented it |

All four were in the changelog, and no hit differed. The new binary then opened the old mesh's folder, with its real libraries, and gave the same 18,844 hits.

One difference looked like a lost deposit: all later numbers were lower by one. The same run had been deposited at `--max-q` 0.05 and 0.1. The new check of ions leaves the same 46 spectra of both, so the second was the first again. The guide now says so.

**We did not bring `https://` proxies back.** No document or help text of 0.2.0 mentions a proxy, and its Python package used none. Nodes [cannot have them cheaply](proxies.md), so clients would need a rule of their own.
But the changelog had missed that the Python package now obeys `HTTPS_PROXY`. It now has that step.

## The folders of earlier releases

The four archives are what they claim to be: their directories have formats 1, 2, 5 and 9. `released_folders_open_whole` had three gaps.

| Gap | Now |
|---|---|
| It never read the suspended lab's spectra, only the names of its files | It reinstates the lab. We damaged that lab's files in a copy of an archive, and only this new step noticed |
| It never looked an old deposit up, withdrew it or restored it | It does all three, and judges by the history and not by a recorded answer. All four folders hold |
| `--record` failed on 0.3, for want of `based_on`, and would have stored no context and no token that ends | A trial folder of 0.3 was recorded, and holds |

Two more planted faults, a deleted deposit and a lost block, were caught by the old checks.
The archives' spectra are small and plain. Only for 0.2.0 did we compare a folder with modifications and USIs.

The archives' certificates end in January 2028. With the calendar 400 days ahead, by the harness's shim, `up` renewed them and all four folders held.
Under libfaketime, which we tried first, every search was refused as late. Our guess is that it leaves the kernel's times of arrival unshifted.

## Installing

From a clean clone, `cargo install`, the wheel and `pip install` from a git URL gave the same hits, after the clone was deleted.
`scripts/build-wheels` worked with zig at the first try. We ran its command, and its package on Python 3.10, with the loader and libraries of glibc 2.28.

A walk through the guides found four small faults. The README's `cargo install` lacked `--locked`, and the wheel lacked the licence.
The example for Prometheus named port 7400, where the deployment guide has 443. The page on `admin found` left out `--mesh`.

**The dashboard has still not been drawn.** Neither Debian nor the conda-forge that we could reach had Grafana. The guide now says so. The container's image has not been built either, since we had no engine.

## Warnings

We reread the warnings that the nodes, the commands and the Python package print, and removed none. Each still names something that can happen.
The documents lost three remarks on release 0.1. What those who come from it must do is in the changelog.
