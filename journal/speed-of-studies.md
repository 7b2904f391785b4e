# The speed of a study's jobs

## The problem

For a real run of 23,777 spectra and 20,349 human proteins, `identify --variants` took five times as long as a plain `identify`, and Python's table doubled the time of a search. On five cores that the mesh shared, they took 33.1, 36.5 and 40.6 s, and 5.8, 6.0 and 7.1 s. The goals were three times, and 1.2 times.

## Variants

A profile gave 80 s of the command's processor time, of which a plain `identify` is 4. The changes touch different functions, so each row is one change's own gain. `variants.tsv` stayed the same to the byte, with its 4,738 candidates.

| Part | Before | After | The change |
|---|---|---|---|
| Counting each parent's sides among the fragments | About 49 s | 8.4 s | Blocks of 65,536 parents, each with its own index |
| Building the index | About 7 s, on one core | 3.3 s, on all | The same blocks, with no list made for each parent |
| Fitting the 40 best | About 7 s | 1.5 s | A bitmap of the fragments' masses, and a quick test before a residue's changes are listed |

The old index had one list for each bin, over all parents. Each spectrum searched 500 lists twice for its range of masses, counted in an array of about a megabyte, and then collected every parent with four sides.
In a block, the counts fit the cache, a parent's number takes two bytes, and the neighbouring bins of one side are one slice. The bar rises once 40 parents are in hand, so most counts are passed over 128 at a time.

Counting now takes 0.3 ms a spectrum. We estimate some 200,000 increments for each, which at one a nanosecond is 0.2 ms. To go further would take fewer sides or a narrower shift, and so other results.

That gave 17.4, 20.4 and 20.5 s against a plain 7.4, 6.9 and 7.2, which only just met the goal. A timeline then showed a fifth of the run on one core, finding the distinct peptides of the FASTA file. Peptides of different lengths cannot be alike, so each length now has its own set and thread.

Python's `variants` still took 37 s. It made an object of every spectrum, guess and hit, and checked each guess's peaks again. The guesses now stay in Rust.

## Python's table

It made 237,000 `Hit` objects, only to read their fields. Rust now turns the hits' JSON into arrays, and a text that many rows share is made once. An answer whose hits have been looked at takes the old way, and a test holds the two equal.

[The results](../docs/evaluation/results.md#a-studys-jobs) have the times. A run of 321 spectra still misses the goal for variants, since the index is built whatever the run's size. Building it during the first search would hide about a second of that, and was not tried.
The question for the budget adds a round trip to every `identify` of over 100 spectra. We did not time that by itself.
