# JN34: The page shows no error if its gateway goes while it loads

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

If its gateway goes while its script loads, the web page shows no error. One run of eight did not end in 90 s, perhaps by that.

## Cause

A module that fails to load stops all of the page's script, and `index.html` has nothing that reports it. The run that did not end is not traced.

## Proposed fix

Show a failure to load, and give each run a limit.

## Tests

`test_the_page_says_that_its_gateway_has_gone`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. One of the page's modules fails to load, and no error is shown, even after a click. In the control the gateway goes after the page has loaded. The run that did not end is not staged.
