# F1000: A withdrawn deposit's context stays on a node's disk

Found by the promise check's rule CON-4, on seeds 92101 (7 times) and 92103 (4 times). It is open, and not traced.

## How it shows

After the time allowed for erasing, a node's files still had the contexts of some withdrawn deposits. The rules for their log and index found nothing, and no answer showed those contexts.
The first case of each run was at the same lab, `lab-0008`. We do not know whether they are erased later, or whether the new rule overlooks a fault there.

## Where to look

Which file has the text, and whether a ledger is saved again after its withdrawal. There is no test but `python3 check --part 1 --seed 92101`.
