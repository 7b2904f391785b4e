# F1400: CI started the upgrade checks from a folder that was gone

Found by reading. It is fixed.

When the outside checks moved, two steps of `.ci/run` still ran `python check --upgrade`. Both would have failed at once, and no upgrade would have been checked.
They now run `python -m checks.promises`. The steps themselves are the test.
