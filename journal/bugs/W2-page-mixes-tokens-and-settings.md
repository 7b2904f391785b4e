# W1, W2, U10, L9: A search used another token, or other settings, than were shown

Found by independent testers of the web page (W1, W2) and of the clients (U10, L9).

## How it showed

- W2: A run was stopped, and went on under the token of a researcher whom a lab had blocked. The download had 661 rows of that lab. Look-ups and mirror plots used the old token even after its box was emptied.
- W1: A filter that was typed while the search waited for a token was not used. Nor did *Go on* use a new tolerance or deadline.
- U10: Python's `variants(as_of=...)` took over a search's `min_score`, and found nothing.
- L9: Its second search went to an excluded lab if `exclude_labs` was an iterator, which the first had used up.

## Cause

A run took its settings once, when the file was read, and its token at each *Go on*. Nothing compared either with the form.

## Fix

A `Run` has one token and one set of settings. Every way of going on passes one check, which starts a new run if the page shows others. A change of the token clears the results, the look-up and the saved answers at once.
The page names the run's tolerances and filter, and says when the form differs. The deadline may change within a run, since it decides only which labs are missing.

The command had the same fault: `identify` resumed another token's unfinished run at the same gateway. Its checkpoint now has a digest of the token.
A Python client has one token for life. Its `variants` now takes only the tolerances and the filter from an earlier search, and reads each iterator once.

## Tests

The five tests of `python/tests/test_web_identity.py` run in Chromium. `test_the_command_resumes_no_other_researchers_run` and `test_variants_take_only_the_tolerances_of_an_earlier_search` have the twins. All seven failed without the fix.
So did `test_variants_leave_out_a_lab_that_an_iterator_names`. The probes are `python_variants_take_a_searchs_options` and `python_variants_search_an_excluded_lab`.

One of them showed another fault. When the token's box was left empty, the waiting search was tried again and took the focus back, so the filter was typed into that box. An empty token now starts nothing.

## Cost

A run starts afresh, and spends its budget again, after a token is renewed. One stray key in the token's box clears a result.
