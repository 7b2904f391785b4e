# G4, O13, H3: A long reply of the directory was given up for ever

They were found by independent testers of the directory, of the operator's tools and of the core. They are fixed.

## How it showed

- G4: a lab of 1,000 deposits on 1 Mbit/s restarted. From then on it took no deposit, and was `behind` for filters, while `status` exited with 0.
- O13: after a sheet of 5,000 researchers, a new gateway on 10 Mbit/s never learnt the tree.
- H3: after 5,000 tokens were replaced 34 times, a gateway that restarted refused every search, even on loopback.

## Cause

`directory/client.rs` gave a call up when a ping had taken 1 s, and the ping's answer queued behind the very reply that the caller waited for. The next try asked for the same reply.
`net/rpc.rs` also took a connection for dead if no whole frame had come for 3 s. And revocations counted towards no page, so a reply could pass the limit of 32 MiB.

## The fix

- Arriving bytes are a sign of life. `Client::call_patiently` goes on until nothing of a long reply has come for 2 s, and no call closes a connection on which one is coming.
  After a call of over 8 s the client turns to the next replica, since the thin line may be the replica's own.
- A page of changes walks through revocations and other changes together, by revision, and counts the bytes of both.
- The news at a check-in end after 4 MiB of revocations. A node that gets a full page asks on at once, and gives back only what none of the pages has listed.
- A page of published records ends after 120 KiB. That should also cure a lab of 0.3.0 on such a line.

No message has changed. A node of 0.3.0 follows the shorter pages by their cursors.

## What failed, and what we did not do

We first left the pages of records alone, since they have under 1 MB. G4's probe still failed: our simulator of slow links hands the dialling side a frame whole, so that side sees no progress.

A flag for "more follows" would have needed a level, and the size of a page says the same. Small pages of news would have cost a restored directory more round trips before it hears what it has lost.
A lab's list of retired numbers still travels whole, at up to 4 bytes a number, and the news still have one notice for each lab with a retirement.
A long *request* shows its sender no progress. Only an administrator's sheet is long enough for that to matter, on a line on which it takes over 2 s.

## Cost

A lab that reads all its records makes a round trip for each 120 KiB, where it made one for each 1,024 records. A replica that stalls in the middle of a long reply is given up 2 s after its last bytes. A gateway of 0.3.0 that holds over 4 MiB of revocations gives the later ones back needlessly, once after each start.

## Tests

`directory/tests/slow_links.rs` has one for each of the first three points, and `replica/records.rs` one for the last. The probes are `thin_line_never_reads_a_full_page`, `large_sheet_keeps_a_far_gateway_out` and `old_tokens_keep_gateways_out`.
