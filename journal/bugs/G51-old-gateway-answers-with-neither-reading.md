# G51: A gateway of 0.3.0 has G32, and nothing says so

An independent tester of the fixes of replacements found it.

**Promises.** BRIEF-2, BRIEF-4, SAVE-10 ("One of the two readings is searched at every moment"), UPGRADE-1.

**How it shows.** G32's scene (a gateway is cut from the directory for 1.4 s while a run is replaced), with gateways of 0.3.0. The answer covers the lab, and has neither reading.
Searches, `where`, `after` and look-ups all show it. 0.3.0 can be staged only if the uploads name their `sources`.

**How often.** The probe: 9 of 20 answers with old gateways beside new nodes, and 9 of 20 in a mesh all of 0.3.0 (`all`). 0 of 20 with `control`, and 0 of 20 if only the labs are old (`labs`).

**Cause.** That of G32, in the released gateway. It is no fault of 3c658e45, and is independent of 5ccf2322, whose gateway has G32 itself.
But the README no longer lists G32, the changelog does not name it, and its journal page lost the line on 0.3.0.

**Mend.** Say that 0.3.0 has it until its gateways are upgraded, as the known issues do for other bugs of that release. `G51.py labs` is a real-process test of the fix beside old labs.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
