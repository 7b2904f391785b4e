# DF1: `identify --fasta` sends the file's peptides to every lab

It is open. Found by a reading of the defaults of 0.5.0.

## How it shows

`identify --fasta` sends the file's peptides to every lab, with no way to stop it, although `variants.md` says that the file never leaves.

## Cause

The command looks the file's peptides up, to learn which of them labs hold.

## Proposed fix

Send them only if the user asks for that, and say so in the guide.

## Tests

There is none yet: it was only read, and no probe is written yet.
