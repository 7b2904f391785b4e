# F427: Python and the web page cut ids at 250 characters

Found by a tester of the clients.

## How it showed

By reading. Titles that begin with a long path, and differ only in the scan at their end, all got one id. The commands keep 1,024 bytes.

## Cause

The API's limit is in bytes, and 250 characters always fit in it.

## Fix

Both now cut at the last whole character within 1,024 bytes, as the commands do.

## Tests

`test_the_page_and_the_package_cut_an_id_where_the_command_line_does` in `python/tests/test_web_page.py`.

## Cost

None.
