# TF3: One spelling of a lost methionine gives two peptides, so look-ups miss a lab and matches turn `weak`

It is open. Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** FILE-6 and the contract: one canonical string, "whichever way the file spelt a known modification". outbreak.md, of `lookup`: "Any notation that a deposit may use will do", and the counts are exact (LOOKUP-1).
- **It takes** plain use: a protein's N-terminus that is written with its methionine and the loss of it, as Proteome Discoverer does. `[Met-loss+Acetyl]-M…`, `[UNIMOD:766]-M…` and `M[-89.0299]…` all give that form, and `[Met-loss]-M…` is treated alike.
- **What happens.** A run's table saves `[Met-loss+Acetyl]-MAFHLVDLHVNQK` as `[Acetyl]-AFHLVDLHVNQK`. A library with the very same spelling keeps it.
  - `lookup` of that spelling is `complete` and lacks the lab whose table had it. `lookup` of the other lacks the library's lab. Neither warns.
  - `identify` takes the two names for rivals. Ten confident matches all become `weak` once the second lab deposits, for every researcher.
- **Cause.** Only `weigh` in `crates/formats/src/identifications/checks.rs` calls `Peptide::without_lost_methionine`. `Record::into_library_item` and the look-up's `Peptide::parse` do not.
- **A sound fix.** Take the methionine off in `Peptide::read_as`, in a new revision of the readers. For stored deposits, let a look-up ask for both names, and let `identify::peptide_key` give both one key.
  `[Ammonia-loss]-Q…` beside `[Gln->pyro-Glu]-Q…`, and `[Dehydrated]-E…` beside `[Glu->pyro-Glu]-E…`, also stay two names of one molecule. Only their look-ups were run.

## Tests

[`lost_methionine_makes_two_peptides_of_one`](../../checks/probes/readers/lost_methionine_makes_two_peptides_of_one.py) is expected to fail.
