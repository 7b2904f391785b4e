# W291: `lab settle --adopt` doubled live scans unasked

## How it showed

An upload got no receipt, and was sent again in another form. The first file stayed set aside, and a later adoption published its scans a second time. Two files that were both set aside did the same.

## Fix

Each file is looked up among the live deposits and the other files, as `deposit` would do, and `--beside` answers the question (`curators/adoption_questions.rs`).
That reads every file once, which for a whole restored log takes longer than a client waits. So the node keeps what it has found, and a retry reads only what is new.

## Tests

`an_adoption_doubles_no_scan_unless_it_goes_beside_it` failed without the fix.
