# W558, W559, W560, W561, W562: What the million schedules at 14b2d6fc found and we fixed

| Bug | Found by | What happened | Fix |
|---|---|---|---|
| W558 | 80,169,845 of `no_run_loses` | **A run lost both its readings.** One node called a replacement off, for a keeping of another history. Another node's tip called it published, so [W551's rule](W551-keeping-erases-the-last-reading.md) let it take over all the same. That rule had brought this bug | A replacement that has been called off voids no keeping |
| W559 | 80,356,694 of `earlier_release_wrote` | A node waited for peers that suspected a loss. They found the deposit, and it confirmed the lab with the list that it had built before. Until its next pass, answers lacked a deposit with a receipt | The pass begins again if the ledger has more published than that list |
| W560 | 80,382,152 of `outlast_their_records`, 80,621,188 of `by_notices` and 80,232,810 of `no_run_loses` | A node with a full disk gave a record back, and crashed before it gave the context. The deposit had no receipt, and was searched without a context | One of two nodes drops such a record, as a lone node did. A rewritten ledger has its contexts first, which only the model's power cut needs |
| W561 | 80,406,497 of `gateways_cover` | A gateway was shown a second history that the lab never confirmed, and then the first again. It let the lab vouch for the second, and covered it without a deposit that it had seen | It withholds a lab of which it has seen two histories of one length. [W563](W563-gateway-trusts-the-longer-history.md) is the rest |
| W562 | 70,000,446 of `by_notices` | The rest of W554. The file in between was erased as a conversion of a withdrawn file, and its replacement stayed set aside | Its link is closed then too |

## Tests

`bugs.toml` names one for each. We saw the four scenes fail without their fixes, and W561's seed.
