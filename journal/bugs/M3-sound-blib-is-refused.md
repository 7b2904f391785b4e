# M3: A sound blib was refused

It was found by an independent tester who compared the code with outside references.

## How it showed

4 of 400,000 small spectra were called faulty, and one is enough to have a library refused.

## Cause

Their plain numbers began like a stream of zlib's, which gave too many bytes before it failed.

## Fix

An array is taken as it is whenever it does not expand to exactly its size.

## Tests

`plain_numbers_that_begin_like_a_compressed_array_are_read` in `databases.rs`. It is staged by `sound_blib_is_refused.py`.

## Cost

None.
