# A full-size lab in half the time: a miss

## The problem

At full size the labs take 94% of the CPU, at 11 us a query, and full batches on a starved machine need about 6. We wanted 0.55 of the time of 0.2.0
(08a89b51) with AVX-512 and 0.7 with AVX2, in at most 190 bytes a spectrum, and with no other search a tenth slower. AVX2 counts most, since a good batch needs every lab.

**We reached 0.87 with AVX-512 and 0.83 to 0.88 with AVX2, in 186 bytes. Both goals for time are missed.** [The next attempt](pacing.md) went on from here.

Ratios are times against 0.2.0's [sheets](sheets.md), with frames of 3,200 and the thresholds of 16 labs. Both kernels ran in one process, took turns frame by frame, and had
every hit compared. Unless a figure says otherwise, the lab was every fifth range of 2 m/z of a lab of 20 million, which is as dense as the whole. The Zen 5 was shared
with builds, and its times changed twofold. Its ratios are good to about 0.04, and those of the Zen 3 to about 0.03. Counts have no noise.
The steps are the commits up to 87dbd9c2, and the program that races the kernels is in f42631be.

## The roofline

| | Zen 5 | Zen 3 | Xeon (Emerald Rapids) |
|---|---|---|---|
| Clock, GHz | 3.5 | 3.2 | 2.5 |
| A dependent load, ns: on a new page, and with eight to a page | 314, 169 | 228, 138 | 175, not measured |
| A prefetched line, 600 to a megabyte, ns | 3.5 to 5.4 | 6.9 | 7.5 |
| The same on eight cores (six for the Xeon) | 5.6 to 9.5 | Not measured | 10.4 |
| The floor for 524 lines, us | 1.8 to 2.8 | 3.6 | 3.9 |
| 0.2.0 with AVX2, us, on a calm machine | 8.2 | 12.6 | 18.2 |

So memory allows about 0.3. **The kernel is bound by its instructions.** On the Zen 3 a frame that had just been searched, and so lay in the cache, still took 9.7 us against 11.0.
Callgrind counts about 80,000 instructions a query for 0.2.0 with AVX2, and 61,000 now. That is under two a cycle. To reach 0.7 would take about 48,000.

| Instructions a query, AVX2 | 0.2.0 | Now |
|---|---|---|
| The directory, and listing the lines | 5,900 | 6,700 |
| Walking the lines | 13,000 | 10,100 |
| Products, sums and dense rows | 12,500 | 9,500 |
| Choosing groups, finding their pairs again, and their columns | 14,600 | 10,700 |
| Bounding lanes | 16,400 | 9,200 |
| Exact scores | 8,400 | 6,900 |
| Finding the pages to touch | 2,300 | Under 500 |

These are for every 37th range, and from before the last three rows of "Step by step". No part is over a sixth, which is why no single change gains much.

## The designs

**Bitmaps and complete records** was a prototype that had reached 0.57 on the Xeon with AVX-512. Each nominal mass has a bit for every group, `vpexpandb` adds 64 groups at once, and a group
that passes is matched against the query afresh. It checks nothing that it reads, and has no path for 0.5 Da.

| The prototype | Xeon | Zen 5 | Zen 3 |
|---|---|---|---|
| AVX-512 | 0.57 | 0.70 | |
| AVX2 | 0.82 | 1.11 | 1.00 |
| AVX2, with no threshold | 1.12 | 1.45 | |

It is the quickest that we know for AVX-512, and it loses where it counts most. Without byte permutations, matching 130 columns for each of 26 groups costs more than all that it saves. We did not
build it as a second format. Its code is in 6389471f.

**Columns in the record** is what we built. Postings still do the matching, so a group that passes costs only its dozen pairs.

- A column has a byte for every lane, and lies in its group's record. One load, one shuffle and one multiplication add it in 16 bits. Before, a mask had to be expanded into 32-bit words.
- A posting has its exact position, which took lists of half a dalton and a slot of ten bits. A line holds 16 and not 14, and the directory cuts a list to the posting.
- A single is added as a column with one peak, so one list and one loop serve both.
- Labels and offsets are read only for lanes that are scored. A peptide's groups form one contest, and 2.7 labels are read where 24 were.

**A sum for each spectrum, with no groups,** was only estimated on paper: about 44,000 instructions and 700 lines. Our second estimate for the design that we built was 42,000, and it came out at 61,000.

## Step by step

| Change | Instructions | Zen 5, AVX2 | Zen 3 |
|---|---|---|---|
| The new format, with the old loops | 75,000 | 0.90 | |
| Singles as columns; pages named by each step, so that 90 are touched and not 214; a row of directory for 32 groups; a loop for each list | 65,000 | 0.82 | 0.88 to 0.90 |
| One flat list of visits, four at a time, which saves 48 wrong branches; lone peaks stay in dense columns | 62,000 | 0.83 to 0.87 | |
| Groups grown by their envelope | 61,000 | 0.80 | 0.88 to 0.92 |
| Lines asked for once more, just ahead, in the walk and in the lanes' loop | | 0.80 to 0.84 | 0.85 to 0.87 |
| Cheaper exact scores. For a lab of a million with no threshold and AVX-512, 1.09 became 1.03 | | 0.80 | |
| All labels read first when most lanes are refused. For the last fortieth of the deposits, with no threshold, the Zen 3 had given 1.36. Asking for all labels gave the Zen 5 1.04 to 1.07, and a step of its own 0.96 | | 0.83 | |

Changes in one row were timed only together. These were counted one by one:

| Setting | Bytes | Groups | Lines walked | Pairs | Groups that pass | All lines |
|---|---|---|---|---|---|---|
| Groups of 16 by shared peaks; a lone peak of a dense ion is a single | 183.8 | 396 | 221 | 1,271 | 23.6 | 544 |
| ... with a row of directory for 64 groups | 178.9 | 396 | 229 | 1,345 | 23.7 | 554 |
| ... singles only for one lane, not one in eight | 193.5 | 396 | 215 | 1,228 | 24.1 | 552 |
| ... for one lane in five | 177.1 | 396 | 230 | 1,336 | 23.3 | 540 |
| ... sheets of 2,048 groups | 184.3 | 396 | 227 | 1,271 | 23.6 | 559 |
| Every peak of a dense ion is in its column | 189.5 | 396 | 199 | 1,064 | 26.3 | 572 |
| ... grouped by the distance of shares | 189.6 | 396 | 196 | 1,059 | 25.8 | 567 |
| ... in groups of even size | 194.0 | 396 | 192 | 1,035 | 25.8 | 567 |
| ... grown by the shortest envelope | 189.9 | 396 | 194 | 1,047 | 24.7 | 556 |
| ... up to a squared length of 3 | 191.5 | 442 | 198 | 1,068 | 22.5 | 530 |
| ... of 2.4 | 192.5 | 515 | 208 | 1,131 | 20.8 | 522 |
| ... of 2 | 196.4 | 627 | 226 | 1,247 | 20.9 | 539 |
| **Chosen:** 2.9, and singles for one lane in five | 186.0 | 454 | 207 | 1,127 | 21.6 | 524 |

## What failed

- **A loop for each list** needs fewer instructions than a flat list of visits, but ends 50 times on a branch that cannot be foreseen. We could not tell their times apart.
- **No touching of pages** gave 1.02 against 0.87 on the Zen 5, and 0.93 against 0.89 on the Zen 3. The touches still wait for a tenth of 0.2.0's time on the one, and 6% on the other.
- **Sheets of 1,024 groups** should need fewer entries of page tables. The wait did not fall.
- **7, 16, 20 or 24 queries under way** were no better than 12. Nor was asking for the labels of lanes near a contest's best.
- **Leaving the envelope's length to the compiler** made building a segment four to eight times slower. Sums of differences of squared shares need one instruction, and group as well.

## Wrong guesses

- **"This design takes 32,000 instructions."** Each loop came out at about twice its sketch: bounds checks, spills, joining the two halves of a mask, and asking for memory, which alone is about a seventh.
- **"A query has 400 groups."** That is the mean. Most queries have a line or two in each list and pay mainly for each peak, and a few have thousands of pairs.
- **"The virtual machine forbids loads to pass stores."** It would have explained the slow loops. A small program showed that neither EPYC does.
- **"Prefetches are being dropped."** Some are, but the ratio in the cache is nearly the same.

## The final figures

Each cell has the microseconds a query and the share of 0.2.0's time, for a whole lab of 20 million.

| | Zen 3, AVX2 | Zen 5, AVX2 | Zen 5, AVX-512 |
|---|---|---|---|
| **With the threshold of 16 labs** | **10.2 (0.88)** | **8.8 (0.83)** | **7.8 (0.87)** |
| ... on eight cores at once, which share one lab | 12.7 (0.85) | 8.9 (0.83) | 8.1 (0.88) |
| ... in frames of 250 | 11.0 (0.86) | | |
| ... in frames of 24,000 | 9.1 (0.91) | | |
| ... with fragments within 20 ppm | 8.4 (0.90) | | 6.2 (0.88) |
| ... within 0.05 Da | 19.6 (0.86) | | 11.7 (0.95) |
| ... within 0.5 Da | 31.8 (0.97) | | |
| ... with precursors within 5 ppm | 6.9 (0.86) | | |
| ... with unknown charges | 18.6 (0.89) | | 11.2 (0.90) |
| ... with three isotope errors | 23.6 (0.87) | | |
| ... in the last fortieth of the deposits | 10.0 (0.87) | | 6.0 (0.91) |
| With a floor of 0.7 | 7.3 (0.93) | | |
| **With no threshold** | **20.7 (0.93)** | | **13.6 (1.00)** |
| ... for distinct spectra | 20.6 (0.88) | | |
| ... with fragments within 0.5 Da | 40.5 (0.98) | | 37.2 (0.98) |
| ... in the last fortieth of the deposits | 45.5 (1.09) | | 38.7 (0.94) |
| ... for the top 100 | 89 (0.98) | | 87 (0.99) |

## What it costs

Twelve more bytes a spectrum at 20 million, and fewer than before in a small lab or one without replicates. Building a full lab's segments took 1.1 times as long on the Zen 3, and 1.3 times on the busy Zen 5.
Two searches lose on the Zen 3: a lab without replicates takes 1.07, and a narrow scope with no threshold 1.09. Nothing was timed on a Xeon, and nor were look-ups by sequence.

## What is left

These are estimates. Half of the 3.4 exact scores lose, mostly by more than rounding explains: a tighter bound for lanes might save 3%. Rows that also cover the peaks near a common ion would spare 8.5 of 51 lists,
or about 6%, but those peaks must then be found from the record. Unchecked accesses might save 8%. For 0.55 with AVX-512 we know only the prototype, as a second format, and only on a Xeon.

## How it is tested

The property test against brute force ran 700 labs once. `likely_labs.rs` compares slices of a full lab, and the real spectra, under every standard search, and `edges.rs` has peaks at the
edge of each tolerance and chains of peaks that compete. Both were written first, and pass on the old format too. 
The new target `sheet_search`, which compares every kernel with the plain scan, was fuzzed for only 8,000 inputs, and `index_files` for 218,000. Neither found anything.

`bench lab` opened a lab of a million that 0.2.0 had written, built its index again, and gave 126,000 right answers. For 20 million, with the thresholds of one lab and on the busy Zen 5,
it gave 65,750. In that run an hour of deposits cost searches 1.02 times one layer, and 1.05 at worst, for 1.9% of a core. Filters that keep 1,000, 200, 67, 20 and 2 of 2,000 deposits took
1.57, 1.68, 1.89, 1.27 and 1.41 times as long as no filter.
