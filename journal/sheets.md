# A full-size lab in three quarters of the time: sheets

## The problem

At full size the labs took 94% of the nodes' CPU, at 13 us a query, and full batches need at most 9. The [compact index](compact-index.md)
spent half of a query on postings and directories. A block had 256 groups, so a window met 2.5 blocks, looked 46 peaks up in each, and
read many postings of groups outside it. We wanted at most 0.72 of its time, in at most 175 bytes a spectrum. **We reached 0.76 to 0.79, in 174.**

06f3493 is the last commit with the compact index, and e6bd929 the first with sheets. [The kernel's page](../docs/design/kernel.md) has today's figures.

Ratios are times against 76c8faa in a lab of 20 million, with frames of 3,000 and the thresholds of 16 labs. Both kernels ran in one process, and took
turns frame by frame. Such a ratio is good to about 0.02. Separate processes are not: three alternate runs of `bench lab` on one virtual machine gave
13.6, 13.6 and 10.5 us before, and 9.4, 11.5 and 11.0 after. We used two virtual EPYCs, of which the second has memory about half as quick.

## The prototype

A throwaway prototype found the design. Sorting a frame by precursor gave 0.91 with the old format. Lists that span thousands of groups and are cut to the
window gave 0.79, and dense rows for the commonest bins 0.65. MaxScore, groups of 8, 32 or 64, postings of 2 bytes and finer directory rows did not pay.

It took 183 bytes, had only AVX-512, checked nothing that it read, and stopped at 0.5 Da. Its 0.65 was against an old kernel that got frames of 121. With
frames of 3,000 for both, we measured 0.65 to 0.71 on the first machine and 0.71 to 0.76 on the second.

## What the real one does differently

| | The prototype | Now | Why |
|---|---|---|---|
| Dense bins | Up to 128, with 4 bits a group | 64, with 8 bits | A set of them is one word, and a head has 16 bytes and not 32. No table of levels is needed. At a floor of 0.3, 19 groups pass and not 24 |
| A lone peak in a dense bin | In the record | A single, if the group has five lanes or more | 179.1 bytes become 173.8. From nine lanes it is 174.5. We could not tell their times apart |
| A column starts at a multiple of | 4 bytes | 2 | About 6 bytes a spectrum |
| Postings in a line | 15, with the singles' last two bits elsewhere | 14, with those bits | An exact score never has to guess a position, or wait for it |
| Vector code | Intrinsics throughout | Written once, over 21 operations | AVX2 and portable code gain as much as AVX-512 |

The price is more work in the lists: a query walks 258 lines and adds 1,230 products, where the prototype had 195 and 885. That, and the checks, are most
of what separates the two. The prototype is still about an eighth quicker.

## Step by step

| Change | Ratio |
|---|---|
| The first exact kernel, with the old kernel's way of asking for memory (at a floor of 0.3) | 0.96 |
| Pages touched in batches, and twelve queries under way | 0.86 |
| A page's first line asked for again with the others; 256 queries located at once; lines asked for again just before the walk | 0.80 |
| A query peak without rivals takes its heaviest library peak, with no sorting | 0.77 |
| Only likely candidates' labels asked for | 0.76 |

### Pages

At first, prefetches took 3.5 of 9.3 us. A prefetch for a page that the processor must look up cannot retire until it has, and the hosts use small pages.
A small program asked for 4 lines in each of 128 pages, amid 3.2 to 3.8 us of other work:

| The pages' first lines are asked for | First machine | Second |
|---|---|---|
| One at a time | 6.9 us | 11.3 |
| Eight at a time | 4.7 | 9.3 |
| 64 at a time | 4.5 | 7.7 |
| 64 at a time, with their other lines in the same burst | 9.9 | 13.5 |

The last row loses because requests are dropped. In the kernel a touch costs about 0.3 us however few its pages. Batches of 96, 192 and 320 lines gave
0.91, 0.85 and 0.82, and unbounded ones 0.77. That is why twelve queries are under way, where five were best before. Sixteen are no quicker.

## What failed

- **Touching pages in each step, where their addresses are worked out,** gave 0.89 to 0.92. That is five short waits for each query.
- **Touching a whole sheet's page tables at its first query** gave 0.89 alone, and little on top of other touches.
- **Other prefetch hints,** and asking for all of a step's lines a second time, changed nothing that we could measure.
- **Eight classes of lanes** in place of four rule out too few more groups to pay.
- **Storing the walk's tags in two halves** was 30% quicker in a small program, and no quicker in the kernel.
- **Sheets for a large lab's newest 300,000 spectra** gave 0.79 against 0.84 for rows, for one more byte a spectrum. But the scan of rows was waiting for
  unsorted queries and for the hits' peptides. With those mended, rows give 0.79 too, and stay.

## Wrong guesses

- **"Fewer instructions will close the gap to the prototype."** Removing the checks from the loops that write pairs changed nothing, even with all in cache.
- **"A careful rewrite can be smaller and quicker at once."** Every way that we counted to spend or save five bytes moves the time by 2 to 3%.

## What it costs

- **Memory.** The dense rows and the directory cost about 100 bytes for each group, so labs with few replicates grow most: 4 million spectra take 220 bytes
  each where they took 191, and a lab without replicates 365 where it took 276. Fewer dense bins for such labs would save some of that. It is untried.
- **Building** a segment takes 1.3 to 1.4 times the processor time, and decoding one 1.4 times. So merges do too. Filling a lab from end to end took
  14.1 us a spectrum against 13.3, in one run each, most of it in the generator and the log.
- **Searches that need many exact scores** are up to a fifth slower: the top 100, or no threshold in small frames.

## How it is tested

The property test against brute force ran 2,500 labs once, and runs 256 in the suite. The target `index_files` was fuzzed for 1.4 million inputs, and found
nothing. A lab of 20 million that 76c8faa had written was opened, rebuilt in 17 s, and gave 48,000 right answers.

Of ten planted bugs the tests caught nine. The tenth let a lane have two equal singles in one bin, and `index/tests/index/extremes.rs` now has that case. It
also has narrow windows in sheets of thousands of groups, since a posting keeps only 11 bits of its group.
