# F1372: Just after a leaf restarted, a half-upgraded lab was called outdated

Seen once, in the upgrade under load on four cores. It is open. No hit was wrong.

Two answers listed a lab as `outdated`, although one of its two nodes had run the newer release for 90 s without a fault. One of its leaves had restarted 0.8 s before.

We did not stage it. By reading, a leaf judges by the nodes that it has links to (`leaf/outdated.rs`). So it says `outdated` if the old node has dialled it again, and the new one has not yet.
The regional may then try the other leaf, and we do not know why that did not help.

No user of 0.3 can see this, since none of its options makes a lab outdated. The first release with such an option must mend it. Until then it can make `--upgrade` fail with UPG-5, and we have left that rule as it is.
