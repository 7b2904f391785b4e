# F1372: Just after a leaf restarted, a half-upgraded lab was called outdated

Seen once, in the upgrade under load on four cores. It is fixed. No hit was wrong, and no option of 0.3 makes a lab outdated.

Two answers listed a lab as `outdated`, although one of its two nodes had run the newer release for 90 s without a fault. One of its leaves had restarted 0.8 s before.

**The cause.** That leaf was the first choice of both nodes. Their logs show that the old node dialled it again 178 ms before the new one. A leaf judges by the nodes that it has links to, so meanwhile it said `outdated`.
The regional then looked for another leaf as it does for `overloaded`: only among leaves of first choice, since a second choice usually leads to the same node. The leaf that still heard the new node was its second choice.

**The fix.** After `outdated`, a regional asks each other leaf at which the lab is up. No lab gets work twice, since an old node is never asked. For a lab that really is outdated, this costs one more trip to a leaf, and only in searches with the newer option.

`a_lab_is_outdated_only_if_each_of_its_leaves_says_so`, in `crates/search/tests/search/returning_node.rs`, failed before the fix. We did not stage the race again on real processes.

**What is left.** By reading, the reason can still be `outdated` if a second fault comes in the same moment, so that the other leaf cannot get the new node's answer either. The lab is then rightly missing, under the wrong reason.
