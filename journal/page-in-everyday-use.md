# The page in everyday use

A trial of 0.4.0's page as a new user found twelve faults, none in the results themselves. `python/tests/test_web_everyday.py` has each. These needed a decision.

| Fault | Chosen | What lost |
|---|---|---|
| A reload dropped a finished result, and the day's budget with it | The encrypted answers now stay, and the file joins them when the run ends. A reload reads that file again and resumes, so it also repeats the batches that have lost a deposit | Saving the parsed spectra: several times larger, and a second format. A warning before leaving: it does not help against a crash |
| A run began again in silence if a setting had changed before the reload | The reload brings the run's own settings back. A later change is named | Going on with settings that the form does not show |
| "100% of these 1 are wrong" | Under 20 confident matches there is no rate, here and in the command's warning. The estimate adds one wrong match, which is all of it at that size | Dropping that added match, which would claim 0% |
| With round trips of over a second, no answer came in time | The page times its own loading, and begins with a deadline that allows for three such trips. The form shows it | Taking late answers, which the promise forbids |
| The arrow keys used up a lab's ration of mirror plots | They ask for no peaks, and a link does | Asking after a pause, which a slow reader would still pay for |
| A mistyped filter cleared the result | The page first asks the gateway for the filter's marks | Checking fields in the page, which would repeat the gateway's rules |

HTTPS, plain HTTP under another name, drag and drop, and a map of 200 labs now have tests too. Firefox has none, since Playwright drives only its own build of it.

Two older tests changed with the behaviour. One required that a finished run deletes its answers, and now requires that the next search does. The other required a rate for two matches.
