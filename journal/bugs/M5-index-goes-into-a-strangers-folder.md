# M5: A lab followed a stranger's link in shared memory, and overwrote a file

It was found by an independent tester who compared the code with outside references.

## How it showed

The node's folder in shared memory was removed while it ran, and another user made one of that name with links in it. The next deposit wrote its index there, and overwrote the linked file.

## Cause

The folder's owner was checked only at the start, and every later use went by its path.

## Fix

`index/private_folder.rs` opens and checks the folder for every read, write and removal, and the file is reached through that handle. Reads matter too, since a stranger's file would be mapped and searched.

We first used `openat` with `O_NOFOLLOW` for every index. One probe slows the disk by hooking `open64`, and one test fills the memory with a link to `/dev/full`, so both would have lost their faults.
`/proc/self/fd` names the same handle, and leaves an index in `data_dir` as it was.

## Tests

`what_a_stranger_puts_in_the_place_of_a_shared_folder_is_never_used` in `index/src/folder.rs`. It is staged by `index_goes_into_a_strangers_folder.py`.

## Cost

A few more system calls for each file, which we did not measure. While a stranger's folder is there, deposits get 503.
