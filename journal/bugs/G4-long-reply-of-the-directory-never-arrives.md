# G4, O13, H3: A long reply of the directory is given up for ever

They were found by independent testers of the directory, of the operator's tools and of the core. They are open.

## How it shows

- G4: a lab of 1,000 deposits on 1 Mbit/s restarts. From then on it takes no deposit, and is `behind` for filters, while `status` exits with 0.
- O13: after a sheet of 5,000 researchers, a new gateway on 10 Mbit/s never learns the tree.
- H3: after 5,000 tokens were replaced 34 times, a gateway that restarts refuses every search, even on loopback.

## Suspected cause

`directory/client.rs` gives a call up when a ping that queues behind its reply has taken 1 s, and the node starts over. In `directory/state/delta.rs`, `news_since` has no pages, and `changes_since` does not count revocations towards a page, which then passes 32 MiB.

## Leads

Page by bytes, and take arriving bytes for a sign of life. Revocations are never pruned.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `directory/thin_line_never_reads_a_full_page.py`
- `directory/large_sheet_keeps_a_far_gateway_out.py`
- `directory/old_tokens_keep_gateways_out.py`
