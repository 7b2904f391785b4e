# F196: an old deposit that the command rewrote is not always restored from its files

This bug is open. It is what the fix of [F69](F69-restore-changes-old-peptides.md) leaves.

## How it showed

The command of 8bd944f made four deposits, with `--fixed-modification` or `--identifications`. The mesh was upgraded, the lab's disk was wiped, and the same commands were run again.
Two deposits were restored. The other two had the bare mass `+70.0419`, and got new numbers, while their old ones stayed lost. `probes/rewritten_deposit_is_not_restored.py` shows it.

No number changed its content, and the command of 8bd944f then restored both at the upgraded lab.

## Cause

With those flags the command reads the files itself, and sends an MGF. Where a fix has changed what it makes of them, the MGF has other bytes, and a deposit is its bytes.
For the same reason, repeating such a command after the upgrade adds a deposit even if nothing was lost.

## Fix

None has been tried. The command would have to write the MGF by the original rules too, and send that one if the lab lists its digest. For a library those rules are at hand.
For a run it would also have to keep every earlier way of pairing rows with spectra, such as those of B8 and F105.
