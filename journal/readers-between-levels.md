# Correcting the readers between two levels

## The problem

0.3.0 saves [decoys as targets](bugs/R1-decoys-of-predicted-libraries-are-saved.md) and [loses modifications](bugs/R2-bare-labeled-peptide-hides-modifications.md). A corrected reader gives other entries for the same bytes.
But a number never changes its entries, a lost deposit must be restorable from its file, and [a new revision of the readers needs a new level](../docs/design/levels.md).

## The options

| Option | What speaks against it |
|---|---|
| Raise the revision, and read rightly only from the next level on | Labs may stay on 0.3.0, so one such lab would keep all others saving decoys |
| Raise the revision at once | A lab's nodes of 0.3.0 would copy files and records with a revision that their level does not have |
| Keep the number, and only correct the readers | A lost deposit with a decoy in it could not be restored, but only replaced under a new number |
| Keep the number, correct the readers, and keep the old rules for restoring | A record no longer tells which rules read it |

## The choice

We took the last. Every deposit of revision 3 has a digest of its entries, and it is that digest which decides whether two readings are the same. A file is known by its bytes, so sending it again adds nothing, and the receipt offers `--replace`.
If the deposit is lost and today's reading has another digest, the lab reads the file again with `Readers::Of030`, and restores it only if that digest fits.

## Raising the revision after all

Without a new number, nobody could name the deposits that 0.3.0 may have misread. Our objection to raising it at once was wrong: 0.3.0 stores and copies any number from 3 on in the same formats, as labs with nodes of both releases showed.
So the revision is 4 at level 15 too. To wait for level 16 would have marked rightly read deposits as doubtful.

## What is left

- A run with its table is read by the curator's command, which [keeps the old rules only for libraries](bugs/J5-deposit-of-030-is-not-restored.md). To restore one that is now read otherwise, use the command of 0.3.0.
- We thought that R11 and R13 need a level too, [but they did not](bugs/R11-modifications-get-wrong-names.md).
