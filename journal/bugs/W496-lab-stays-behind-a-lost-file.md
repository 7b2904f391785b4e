# W496, W497: A lone node that has lost an unpublished file can stay behind

They are open. Neither loses anything that was confirmed. The causes come from the traces and from reading, and no fix has confirmed them.

| Id | Seed at e8c0a13a | What happens | Cause |
|---|---|---|---|
| W496 | 43,074,429, with corrections | The disk goes back while two replacements are recorded and unpublished, and the predecessor of the second is being withdrawn. That withdrawal waits for the second, which waits for the lost file of the first. The lab stays out of the answers, and gives no list of what to send again | The withdrawn deposit is neither held, nor lost, nor retired yet. `begin_list` takes that for a file which the node is still looking for |
| W497 | 43,018,114, with the plain plan | A file is damaged while its record is on its way. The upload is refused, and the node does not learn of the record until it next reads the directory, as the next deposit makes it do | Only an error that no commit waits for asks for a read. A success should too |

## Tests

There are no scenes yet. These fail, until a change gives the seeds other schedules:

```sh
SEEDS=43074429 cargo test -p spectramesh-lab --test simulation no_confirmed_context
SEEDS=43018114 cargo test -p spectramesh-lab --test simulation labs_keep
```
