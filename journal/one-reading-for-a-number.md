# One reading for a number

A converted run goes by the digest of its sources, so two readings of it have one digest. After a restore they can also get one number, and then nothing that nodes compared could tell them apart.
A tester showed that on real processes ([N5](bugs/N5-two-readings-share-a-number.md)). Once the simulation knew of readings, 96 of its first 3,000 schedules failed.

## The options

| Option | Why, or why not |
|---|---|
| Put the reading into the running hash, or into the digest | It is right by construction. But volumes, pins, receipts and watchers have stored both, and nodes of 0.3.0 compute them |
| Read all records again at each start and in each era | A lab of 100,000 deposits would read 98 pages before it serves, which is 25 s at a round trip of 250 ms. That is worked out, and not measured |
| Keep the reading in the index | Every index would be built again at the upgrade |
| Search only what the node knows to be published | It is not needed. A request names its era, and a node of another era must vouch, for which it needs a peer that agrees |
| **Compare the records that can differ** | Chosen. No format changes |

## The rules

1. A record with another provenance is another record. The rules for disputes then apply unchanged.
2. A peer is sent all records that it does not know to be published, and compares them. The message had room for that already.
3. A node reads each record from the directory until it has seen it published. It reads it again if the directory says that another era gave that number.
4. An entry of the index counts only under the record that it was built for. Any other is checked against the log, and the ledger is not saved until then.
5. A file gives way only to a record in the node's own ledger, and only if that is published or of the present era.

The ledger's file does not say what is published. So after a start the node takes all but its last 256 records to be. That is a bound by practice, and not by proof.
Behind it, the node reads all names after each start anyway, and a differing reading there has the record read again. A line for publications in the ledger would need a new level.

## What failed on the way

With the first four rules, 5 of 3,000 schedules still failed.

- In two, a node heard of a record that a restore had undone, and fetched that reading over its own, whose record was on its way. The recorded reading was then on no disk. Rule 5 got its second half.
- In two, a wrong copy entered the log while the index was right, so nothing looked at it. Each copy is now checked as it arrives.
- In one, the simulated operator could not tell the two sides apart.

Then 7 of 60,000 failed, because a restart made a rejected file count again. The log is now told the recorded readings before it is checked at the start.
Four more met [F783](bugs/F783-unpublished-numbers-need-an-operator.md) with two different files, since these schedules restore the directory amid deposits so often.
They alone may ask an operator about two different files, and the test bounds how often.

Of 70,000 further schedules, 6 failed. In one, a node had rejected the right reading on the word of a record that was undone. We first blamed a curator's upload, so rule 5 now holds for those too.
The seed still failed, since the node also told its peer that it lacked the file, which then passed for lost. It now says nothing while its record is in doubt.
In five, an operator had to choose between two readings after several restores, such as in seeds 112,173 and 126,009. Their traces look like F783, and we did not follow them step by step. The simulation still counts that as a failure.
