# Beside matchms and Flash entropy search

`scripts/compare.py` times three ways of searching one library, and SpectraMesh's, in one run on one core.

```sh
python3 -m venv /tmp/compare && /tmp/compare/bin/pip install matchms==1.0.0 ms_entropy==1.5.3
cargo build --release && /tmp/compare/bin/python scripts/compare.py    # about 7 minutes
```

The library has 1,000,000 [generated](../docs/design/generator.md) spectra. The search has the default options and no
threshold: the top 10 distinct peptides of the query's charge within 20 ppm, which is 108 candidates a query, with
fragments within 0.02 Da.

| Tool | us per query | Same best peptide | ... when it scores 0.5 or more | Scores equal to 1e-6 | Largest gap |
|---|---|---|---|---|---|
| SpectraMesh | 8.0 (7.9 to 9.3) | | | | |
| SpectraMesh, plain scan | 101 | | | | |
| matchms 1.0.0, indexed `Cosine` | 328 (269 to 368) | 100.0% | 100.0% | 100.0% | 0.000 |
| ms_entropy 1.5.3, Flash entropy search | 704 (698 to 713) | 87.7% | 99.2% | 0.1% | 0.151 |
| matchms 1.0.0, `CosineGreedy` on each candidate | 6,207 (4,411 to 7,195) | 100.0% | 100.0% | 100.0% | 0.007 |

Medians and ranges of three rounds, at commit c3a80ae, on a Xeon with AVX-512 that was busy with other work. Agreement is
with SpectraMesh's answers to 2,000 queries.

Version 0.3, at 40140ef0's kernel and without link-time optimisation, was compared again on a busy Zen 5. The script ran once for each indexed tool, and `CosineGreedy` was left out.
SpectraMesh took 5.9 us (5.0 to 6.2) beside matchms's 229 (223 to 251), and 5.1 (4.9 to 6.5) beside Flash entropy search's 660 (632 to 669). All agreements were as in the table.
The plain scan took 510 and 662, since it now decodes a fragment index.

## Where the scores differ

- **matchms computes the same score**, given square-root intensities. `CosineGreedy` gives a tie between two pairs of peaks
  to the later pair, and SpectraMesh to the earlier, so a rare score differs.
- **Entropy similarity is another measure.** It also merges peaks closer than 0.05 Da. It nearly always names the same
  peptide when the match is convincing, and orders chance matches differently.
- **Both drop every peak above the precursor m/z by default**, which suits small molecules and loses a peptide's best y ions.
  The script turns that off. Do the same before comparing scores of your own.
- SpectraMesh rounds m/z to 0.001 and pairs peaks up to exactly 0.020 apart. The others get 0.0205, which is the same thing.

## How fair it is

All tools get the same prepared peaks, and no tool's time includes preparing a query or building an index. Neither of the
others filters by charge or collapses replicates, so the script does that in NumPy, inside the timing. Each is given many
small indexes over neighbouring precursors, so that it does not pay for a million scores a query. They are timed on queries
that they have seen once, and SpectraMesh on new ones.

Still, this job favours SpectraMesh. The others are Python libraries, called once a query, and at a hundred candidates much
of their time is the cost of the call. Their indexes are made for open searches, in which every spectrum is a candidate;
that is not measured here.
