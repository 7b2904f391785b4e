# G50: An upload that is refused gives its context to another reading of the same files (G30's sibling, not cured by 3a1b8faf)

An independent tester of the fixes of replacements found it. It is open, and no fix has been tried.

**Promises.** SAVE-2 ("After a 400 or 409 nothing is kept"), CTX-2, and so CTX-1.

**How it shows.** No fault, and one node is enough. Two `deposit` commands send one run at once: `--tissue liver`, and `--tissue lung --skip-ion-check`.
One exits 0. The other gets 503 ("the deposit must be restored", which is false and alarming), tries again, and ends with 409, "read with other flags".
The winner's deposit has the loser's context for good, so `where` finds it under the wrong tissue. The winner's receipt shows that context, and warns. The loser is told nothing.
Two replacements by HTTP with the same `sources` and other entries do the same (109 of 150 races of two or three). If the winner gave no context, it gets the loser's in place of the old deposit's, with no warning.
It needs two curators who disagree on one run in the same moment, so it is of low weight.

**How often.** The probe: 26 of 29 with one node, 28 of 29 with three, 0 of 29 with `control`.

**Cause** (from reading). Both readings have one digest (that of the sources, or its `successor`). `crates/lab/src/curators/known_files.rs:31-37` saves the context under that digest before the file.
The first file to be kept wins, but the last context does (`machine/requests/context_choice.rs:62-66` keeps a context only once the digest has a number). `curators/saving.rs:80-83` refuses the loser only afterwards.
`sources_for` cannot help, since it tells rivals apart by digest. A cure: let uploads of one digest take turns at a node, and tie an unnumbered context to its reading's entries.

**Earlier builds.** 5ccf2322 has it (29 of 29), and so has 0.3.0 (29 of 29).

## Tests

The probe `refused_upload_gives_its_context_away` is expected to fail, and its control to pass.
