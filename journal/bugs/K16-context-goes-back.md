# K16: a confirmed context went back

The simulation had an excuse for it. An independent tester of the known issues staged it.

## How it showed

A correction reaches two nodes of three. The directory is restored from before it, one of the two is emptied, and the other is down. Every answer then covered the lab and went by the old context.

## Cause and fix

It is the first cause of [K3](K3-forgetful-lab-is-covered.md), and has the same fix. A node has caught up only once it has read the directory's contexts too. A peer counts as heard only when each of the two has the other's contexts.

## Tests

The simulation excused every context of a lab after any restore and any lost disk. It now excuses one deposit's, and only from the moment at which neither the directory nor a disk has it. The probe is `context_goes_back`.

## What it cost, and what is left

After a power cut, a lab's nodes exchange their contexts before they confirm it, 2,048 to a message.

Gateways keep no contexts. So a lone node that goes back together with the directory still loses a correction in silence. Contexts also went back to a restored directory only after the lab was confirmed,
which became [S44](S44-node-reads-the-contexts-too-early.md).
