# W551, W552, W553, W554, W555: What a lab did wrong when disks of an abandoned history came back

| Bug | Found by | What happened | Fix |
|---|---|---|---|
| W551 | 50,020,014 of `no_run_loses`, and 50,010,307 of `abandoned_histories_come` | **A run lost its last reading.** One history had kept a deposit, and another had replaced and erased it. The keeping called off the replacement, so the node erased that too. If only a tip knew the replacement to be published, both readings were searched (2,746) | A keeping is void once a replacement with its link has been published, unless the run is withdrawn or another replacement takes over |
| W552 | 50,009,131 of `abandoned_histories_come` | Later disks gave a confirmed directory a retirement back, and published its replacement only afterwards. For a moment answers lacked the run | The rule of [W492](W492-restoration-withdraws-without-publishing.md) also holds for a confirmed directory that lacks a retirement |
| W553 | 43,764,513 of `several_readings` | A node had two records of one file in quick succession, the first from before a restore. An upload rejected its file for the first, and a fetch then overwrote it with the peer's reading. The recorded reading was gone, and the lab `damaged`. It had no receipt | A fetch first holds the log's own file against the present record, as an offer does |
| W554 | 43,101,593 of `begin_alike` | A file that was to replace a called-off replacement stayed set aside after its run's withdrawal. It had passed for an inherent limit | A node that erases an obsolete replacement closes the link to that file too |
| W555 | 50,324,050 and 50,325,223 of `abandoned_histories_come` | If only one node had the disputed history, neither side could be kept, since no peer would copy its ledger | The directory's side needs no such copy. The other is refused with the way out |

The seeds are those of the code at the time.

## Tests

`bugs.toml` names a scene for each but W553, and we saw each fail without its fix. W553 is mended in the driver, which the simulation only models. Its seed passes once the model does the same.
