# F1000: A withdrawn deposit's context stays on a node's disk

Found by the promise check's rule CON-4, on seeds 92101 (7 times) and 92103 (4 times). It is open, and not traced.

## How it shows

After the time allowed for erasing, a node's files still had the contexts of some withdrawn deposits. The rules for their log and index found nothing, and no answer showed those contexts.
On one node they were still there 78 s later, and more had joined them. So we would look for an old copy of the ledger, such as one that was set aside or left by a failed write.

## Where to look

Which file has the text, and whether a ledger is saved again after its withdrawal. There is no test but `python3 check --part 1 --seed 92101`.
