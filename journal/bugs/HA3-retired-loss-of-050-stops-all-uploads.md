# HA3: A lost deposit that was retired and withdrawn under 0.5.0 stops all uploads after the upgrade

It is open. Found by the tester of the fixes of copies.

It is what the fix of [TH2](TH2-withdrawing-a-retired-loss-stops-all-uploads.md) left. 0.5.0 marked such a deposit as hashed, and since the fix of [TO5](TO5-move-forgets-withdrawn-scans.md) that mark has every upload asked. One `--waive` ends it, as the question and the changelog say.

The ledger counts every withdrawn deposit among the retired, and keeps no order between the two. So this mark looks like that of hashes which were really lost. We did not undo the fix of TO5, since withdrawn scans that come back are worse than a question.

A cure is a second mark, which only a node that has the file or the hashes sets, and which alone has every upload asked. It costs one more mark for each withdrawal, and has not been built.

## Tests

The probe [`retired_loss_of_050_stops_all_uploads`](../../checks/probes/removals/retired_loss_of_050_stops_all_uploads.py) is expected to fail.
