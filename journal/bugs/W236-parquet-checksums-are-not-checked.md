# W236: The checksums of a Parquet file's pages are not checked

It is fixed.

## How it shows

One bit has flipped in a page that has a checksum. The library is read with a wrong m/z, and `inspect` calls it whole. pyarrow refuses such a file if it is asked to verify checksums, which it writes only on request.

## Cause

`formats` builds the crate `parquet` without its feature `crc`.

## Fix

That feature is on.

## Tests

`parquet_page_with_a_wrong_checksum_is_read.py` failed before the fix.
