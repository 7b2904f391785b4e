# F1161: A lab behind a dead tunnel called itself well

A tunnel lost its far side. Seven minutes later the lab was still missing, with `/healthz` at 200 and an empty log. It judged its links by TCP's acknowledgements,
which the near end of a tunnel gives. The healing tree cut that to over half a minute, but only if the directory could still be reached, and still said nothing.

`directory/tree/liveness.rs` now judges a link by what its far end has sealed: see [proxies.md](../proxies.md). Its test is `silence_counts_only_where_something_should_have_come`.
