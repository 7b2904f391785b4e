# W5, W7, W8, W9: The page loses a result to a dropped file, and fails with no help

Found by an independent tester of the page, in Chromium. The causes are in `web/app.js` unless another file is named.

| Id | How it shows | Cause |
|---|---|---|
| W5 | A FASTA file that is dropped on the look-up's own field wipes the finished search. The field stays empty | The window's handler takes every dropped file |
| W7 | With *Hits* at 0 and the settings closed, Enter in the filter does nothing, and the unfiltered result stays | The browser cannot show its objection to a hidden field |
| W7 | `organism=human, mouse`, `organism="human"` and a misspelt value give no hit, and the advice to widen the tolerance. `human` alone is not shown the form `organism=human` | `whereOf` in `context.js` takes each as one value, and `result.js` has one advice |
| W8 | At 390 by 720 with *Paste peaks* open, the result and the error for a wrong token are below the screen | Only other errors are scrolled to |
| W9 | *Search again* searches the previous peaks after new ones are pasted, under the same title. Before the first search it does nothing | It repeats the last run's source |
| W9 | An error in the first pasted line says "line 5". Peaks on one line give "No hit" with no warning, and peaks with commas are told to use decimal points | `files.js` wraps them in an MGF entry as they are |
| W9 | The table of verdicts counts a missing lab, and does not name it | The command names it in a report, which the page lacks |
| W9 | A reload after a wrong token says that the search "was interrupted" | The run is remembered before its first answer |
| W9 | A FASTA file named `.txt` is told to use msconvert. A cut of the network ends in "TypeError: Failed to fetch" | FASTA is known by its ending. `posting.js` passes the browser's error on |
| W9 | The focus is lost after *Stop* and *Go on*. On a phone, contacts break within a word | The focused button is hidden. `style.css` lets the look-up's table break anywhere |

## Fix

- The look-up's form keeps a file that is dropped on it.
- A wrong setting opens the settings. A filter without a value is shown the right form, and one that finds nothing is blamed before the tolerance. Commas and quotes stay part of a value, as in the command.
- Every error is scrolled to, and so is the verdict on pasted peaks.
- *Search again* takes the pasted peaks unless a file has been chosen since they were typed. Each pasted line is checked before it is wrapped, so an error has its own number.
- The table of verdicts gains the column `labs_missing` if a lab is missing. Otherwise it stays the command's `psms.tsv`.
- A run counts as interrupted only once it has an answer. FASTA is also known by its first letter. The focus goes to the button that takes the place of the hidden one.

## Not tried

Firefox, Safari, HTTPS, a duplicated tab, and plain HTTP to another machine. By reading, the browser has no cache or crypto API there, so a run could not resume.

## Tests

Each row of the table has a test in `python/tests/test_web_help.py`, in Chromium.
