# LI5: Look-ups over a wide mesh take a gateway's memory without bound

Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `limits.md`: "One researcher may hold 128 MiB, and all researchers together 384 MiB", and one researcher "can have 16 under way" of 2,000 sequences. No node ends by itself (LIV-6). An answer comes by the deadline, or is refused outright.
- **It takes** no fault. 500 labs, a quarter of the target's, hold the same 2,000 common peptides, and somebody looks those up.
- **What happens.**

  | Load | Result |
  |---|---|
  | One `spectramesh lookup --fasta` | The gateway peaks at 491 MiB, and idles at 37 |
  | One researcher, 4 at once | The gateway grows by 591 and 611 MiB |
  | Four researchers, one each, and `ulimit -d` of 1 GiB | **The gateway dies** within seconds, in both runs |
  | One researcher, 16 at once, with a deadline of 5 s | It grows by 781 MiB. None of 30 is answered, and a refusal comes after **19.6 s** |
  | Control: 25 of the labs | 66 MiB, and 128 answers within 0.4 s |

  With 1,000 labs on `global`, refusals for a deadline of 10 s came after up to 18 s.
- **Cause.** `labs_by_sequence` (`crates/node/src/gateway/lookup_endpoints.rs`) builds a `LabCount` with a `BTreeMap` of its own for every sequence and lab, some 350 bytes for a form of 13. Its `room` counts only the peptides' letters.
  Neither those rows, nor the labs' counts that wait, nor the JSON while it is written, are claimed from the researcher's share. `Turns::go_on` (`turns.rs`) takes no shared turn, so any number of researchers write at once.
  It has no deadline either, so each answer is first written in full, for a second or two, and then thrown away as late or too long. Sightings go the same way (`sightings_endpoint.rs`).

## Fix

- The labs' replies are claimed from the researcher's share before the coordinator keeps them, hits as well as counts (`gateway/answer_room.rs`). A reply without room refuses its batch at once.
- An answer is claimed as it is written, three times over. After each lab its whole size is projected, and a batch that would not fit its socket, 24 MiB or its deadline is refused with `fits`.
- A look-up's JSON is written straight from the counts (`lab_counts.rs`), and contexts are written one at a time.
- Long answers take a turn that all researchers share, and every wait ends at the deadline.
- Sightings, searches, identifications, the page's bundles, lists of retirements, digests and q-values claim their answers first. Peaks need no claim, since a reply has only the prepared ones.
- An aggregator held up to 16 MB of counts for each look-up, and could queue 256 MB for each parent. It now passes counts on at 1 MB, and reports labs as `overloaded` beyond a backlog of 48 MiB for one parent, or 96 MiB for all (`node/driver.rs`).

## Tests

The probes `wide_lookups_swell_a_gateway` and `lookups_of_many_forms_swell_no_node`. The second pauses the gateway as well, and ends with `spectramesh lookup`, which must get every form. The unit tests are in `answer_room.rs`.
Sightings, contexts and lists of retirements take the same path, and were not staged at ten times their size.

## Cost

A look-up whose answer has over 24 MiB, or more than its socket holds, is now refused with `fits`. Up to 64 MB were sent before, when they did not kill the gateway.
