# O31: A registrar that was paused while all replicas moved never finds them, and so neither do the nodes that ask it

An independent tester of the fixes for operators found it. It is open, and no fix has been tried.

**Promise.** guide/tree.md: a node that was paused or cut off "asks the registrar". "Correct `admin.toml` too, if neither a command nor the registrar ran meanwhile." TREE-2.

**How it shows.** The registrar and a lab are paused while all replicas move by the guide. Commands run after each move, and `replicas.json` has the new
addresses. Both go on. 70 s later deposits still get 503, and `join` fails: "cannot reach" an old address. A restart of the registrar cures both.
3 of 3; the control passes.

**Cause.** `crates/admin/src/folder.rs:99` reads `replicas.json` and `admin.toml` once. `registrar.rs:88` and its own directory client use that copy.

**Before.** cfd37781 has it too. It is a gap in the fix of O20. 0.3.0 was not tried; its registrar does not answer that question.

**Mend.** In `keep_hearing`, read both files again while no replica answers.

## Tests

The probe `paused_registrar_loses_the_moved_replicas` is expected to fail, and its control to pass.
