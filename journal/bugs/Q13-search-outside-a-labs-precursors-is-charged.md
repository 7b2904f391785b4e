# Q13: A search outside a lab's precursors is sometimes charged

A test that failed now and then showed it, and an independent reader of that test's repair named it.

## How it shows

The access guide says that a batch costs nothing at a lab that has no precursor in its windows. In a new mesh on very busy cores, the lab's log showed such a search charged for its one spectrum, in about 6% of runs. We did not run that on 0.3.0.

## Suspected cause

`admit` in `search/lab/leaf_link.rs` charges whenever any spectrum reaches the lab. So the promise holds only while a gateway or a leaf can rule the lab out.

## Leads

The lab could look at its index before it charges. That adds a read of the index to every charged request, on the thread that has the sockets.
It also lets a researcher map the lab's precursors free of charge, and more finely than its bins do. So the lab should judge by its own bins. Neither has been built.

## What was tried

No test showed the first way at will. Searches just after each of 100 deposits, and searches while the directory was paused, were not charged.
`a_lookup_obeys_a_guarded_labs_budget_and_access_list` showed it when 16 copies ran on three cores, until it [allowed for what its setup had used](../changed-tests.md#the-fixes-that-came-with-level-16).
Trusting the researcher during that search did not end the failures, and we do not know why.

## As the tester of suspected losses staged it

- **Promise.** ACCESS-7, and `access.md`: a batch "costs nothing if the lab ... has no precursor in its windows."
- **What happens.** Queries 25 to 50 ppm below a lab's only precursor have no candidate, and are charged. They touch its bin of 0.02 m/z. That is another way than the page's, which was not staged, and the listed fix would leave it.

## The fix

The guide now promises it for bins, and the probe holds the lab to that in both directions. The code is unchanged. The charge that was seen now and then in a new mesh is [LG2](LG2-lab-that-is-asked-in-vain-charges.md).

**Cost.** None.

## Tests

- [`lab_charges_for_a_window_without_a_precursor`](../../checks/probes/access/lab_charges_for_a_window_without_a_precursor.py)
