# F17: `admin` and `join` took a file that they could not read for one that is absent

Found by a developer, while fixing another bug.

## How it showed

It was found by going through the errors that are dropped, and then staged in tests. `admin certify` replaced a key that it could not look at, and a
search for a node's certificates left out one that it could not read. By reading, the same error could have had `admin init` replace a mesh's authority, and `join` replace a
lab's `node.toml` and key. The registrar called an invitation unknown if it could not read its record.

## Cause

`Path::exists` says no after any error, and so did some `if let Ok`.

## Fix

Only "not found" means absent (`admin/files.rs`). Any other error stops the command and names the file. The administrator is also warned when their own certificate is
due, and cannot be renewed because the authority's key cannot be read.

## Tests

`a_key_that_cannot_be_read_is_not_replaced` and `a_certificate_that_cannot_be_read_is_not_left_out`, in `admin/src/folder.rs`. The other places use the
same function, and have no test of their own.

## Cost

None.

## Review

The change was read through, and nothing more was found.
