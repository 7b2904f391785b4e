# Fuzzing every decoder

## The problem

Only the readers of spectra had a coverage-guided fuzzer. Messages and files had property tests that change a few bytes of a valid input,
and a release build aborts at any panic.

## Options

| Option | |
|---|---|
| A `cargo fuzz` project apart from the workspace, as we had | Nothing compiles it, so it breaks unnoticed when a format changes |
| **A member of the workspace, with one binary for all targets** | Clippy and the tests keep it alive on the stable compiler. Four crates each show a hidden module, `fuzzing` |
| Turning checksums off in a fuzzing build | The code under test is then not the code that runs |
| **Adding valid checksums in the target** | Each target must know its file's framing |

## The runs

Each [target](../fuzz/README.md) ran for 12 minutes on one core with AddressSanitizer, which was at least 10.7 minutes of CPU. The code was that of cf08eb6,
and of 4276df4 for the two marked ones, which ran a second time.

| Target | Inputs | Edges covered | | Target | Inputs | Edges covered |
|---|---|---|---|---|---|---|
| `tls_records` | 753,533 | 5,263 | | `directory_files` | 726,413 | 4,787 |
| `certificates` | 2,120,884 | 5,492 | | `deposit_file` | 930,486 | 1,475 |
| `frames` | 6,787,678 | 750 | | `index_files` * | 573,272 | 8,313 |
| `search_down` | 2,104,869 | 12,170 | | `lab_files` | 1,106,439 | 3,260 |
| `search_up` | 736,182 | 5,174 | | `settings` | 776,790 | 5,029 |
| `directory_messages` * | 1,932,862 | 5,884 | | `search_request` | 5,586,857 | 10,948 |
| `lab_messages` | 3,770,693 | 2,755 | | `spectrum_files` | 707,783 | 7,188 |

These found nothing. **A trial before them found one fault, in 21 s:** an ask with a negative precursor tolerance turned a window inside out,
and aborted the leaf that looked up its ceilings. Only a faulty or hostile gateway could send one. Such an ask is now malformed (49c1843).

## What is left

Most targets were still finding new coverage when they stopped, so longer runs are worth having. Those that write a folder for each input manage
about 1,000 inputs a second. Raft's messages are decoded and not acted on. The readers for mzXML, pepXML, mzIdentML and blib came after these runs.
`spectrum_files` and `search_down` then ran for 12 more core-minutes each, and found nothing. The first started from XML samples out of the tests, but from no blib.

At c0b879d all 14 targets ran again, each on two cores for 311 s, and found nothing.
