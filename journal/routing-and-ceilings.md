# Routing and ceilings

## The problem

A query must go only to labs with a bin in its window, and must not wait for a lab that cannot beat
its top k. But a full-size lab has a bin nearly everywhere, and a summary tight enough to bound its
scores would be as large as its data. So both mechanisms must cost almost nothing where they cannot
help.

## Who routes

Options weighed, of which only the last was built:

- *The gateway routes every (spectrum, lab) pair.* Each spectrum would carry a 250-byte set of labs,
  more than the spectrum itself.
- *Every aggregator follows the directory.* Hundreds of copies of an 80 MB view, each of which may
  lag behind the gateway that is asking.
- **The gateway routes batches, and the leaf routes spectra.** The gateway drops a lab only if no
  spectrum of the batch has a bin there, and usually knows after one or two spectra that all are
  needed. The leaf learns its labs' bins from the labs themselves, with the deposit count that they
  speak for. For a pin beyond that count it rules nothing out.

Both use an inverted table with one word for each bin and one bit for each of 64 labs, so that a
spectrum costs one cache miss for all of a leaf's labs. A second table of 256-bin spans keeps a
500 Da window to a few hundred reads.

Bins are 0.02 m/z wide, in three classes of charge: at most 48 KB for a lab of any size. With 200 labs of 20,000
spectra, routing admitted 76% of the standard workload's pairs.

## Pins

Each batch names, for each lab, the deposit count in the gateway's view, and a lab answers for
exactly that count. So two hedged replies never disagree, and merging needs no care for order.

A pin could reach a lab before the directory's reply to that lab does. Carrying a hash in each pin
would settle it, at 4 bytes for each lab in each batch. Instead a gateway waits one second before it
uses a new count. That costs nothing on the wire and is well inside the promised ten.

## Summaries

For each precursor bin, a summary holds one envelope over all of the bin's spectra: 256 buckets of
nominal fragment mass modulo 256, each with a 2-bit level for its strongest peak. The ceiling is the
lower of Cauchy-Schwarz over the query peaks that meet any bucket, and a sum of level limits.

It reveals, for a bin with one spectrum, the nominal masses of its 50 peaks modulo 256 and three
grades of height. That is no peak list, but it can confirm a guessed peptide. A lab may withhold it,
and a lab of over a million spectra always does, since its envelopes are full.

Summaries go to the lab's two leaves and no further. Were they in the directory, every gateway would
hold gigabytes of them.

## When ceilings are computed

A ceiling costs about as much as searching a thin lab. So a leaf computes it in two cases only:

- **Before asking**, when the threshold is at least 0.5, where it often saves the question.
- **For a lab that has gone quiet.** The leaf sends the lab's ceiling for each spectrum up with its
  reply, since only the gateway knows the final k-th score. The gateway covers the lab as soon as
  every ceiling is strictly below it. A tie could win on the lab's name.

## What they save

On 200 labs of 20,000 spectra, at the commit before f2302e2, from the leaves' own counters over
30,000 query spectra (`bench mesh --seconds 10 --batches-per-s 20 --no-deposits --no-stalls`):

| Job | Routed pairs that a ceiling settled | Leaves' cores |
|---|---|---|
| `--min-score 0.7` | 61.8% | 0.92 |
| Standard workload, every ceiling computed (`--set leaf.ceilings_from=0`) | 0.13% | 1.14 |
| Standard workload, as it runs by default | 0% | 0.63 |

At that commit the standard workload had no first wave, so its threshold was 0 and only a ceiling of 0 settled a pair.
The machine was busy, so the cores are rough.

An envelope takes 67 bytes on the wire. Over 50 of those labs that came to 32 bytes for each
spectrum, and 27% of the spectra were alone in their bin. A lab's bins took 15 KB.
