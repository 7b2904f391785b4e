# E4: one refused file, a slow link or a peer's hung disk stopped a lab's node

Found by the testers of 8bd944f.

## How it showed

1. A peer had no room for one large file. After its next restart, the node that held the file refused all deposits
   (`checks/probes/storage/refused_file_shuts_lab_after_restart.py`).
2. Over a healthy link of 10 Mbit/s, a large deposit was refused after 3 s, and copies of it then piled up
   (`checks/probes/storage/slow_peer_link_refuses_deposit.py`).
3. A node never refilled, because the peer that it asked first had a disk that hung (`checks/probes/storage/hung_peer_stops_refill.py`).

## Cause

1. New deposits wait until the files of earlier runs have their numbers, and those were settled strictly in order.
2. The sender queued up to 32 MB, and from then on waited 3 s for an answer. The receiver said nothing while the bytes came in.
3. A peer that says that it is working was waited for without a limit.

## Fix

1. A file that is refused three times in a row, while a peer answers in between, is put aside for 20 s. The others go on, and the
   node opens. While no peer answers, the files keep their order, on which a prefilled index relies.
2. The receiver says each second that it is working, for as long as chunks come. A chunk may take 30 s. A node sends a file to a
   peer only once at a time, and a second request for it shares the first one's outcome.
3. A peer that has sent nothing of a file after 10 s, or then nothing for 30 s, is passed over, and is asked last from then on.
   The first question stays open for the next try, so a peer that needs minutes to check a large file still gets to send it.

## Tests

`lab/tests/lab/settling.rs`, and in `custody/replicas.rs`, `a_deposit_may_take_long_to_cross_the_link_between_two_nodes` and
`a_node_refills_from_another_peer_when_the_disk_of_the_first_hangs`.

## Cost

A peer that freezes in the middle of a file is given up after 30 s, where it was 3 to 12 s. A node says that it is stuck while its
only peer takes over 10 s to check a file. A file that the peer never has room for stays on the disk, and is offered again and again.

## Review

The three probes pass. Files that were put aside still counted towards the 64 that may wait for a number, so 64 of them stopped all deposits for good.
After a restart the node also stayed shut until each had been refused three times. A file that is put aside now gives up its segment
and its place among the 64, and the node opens as soon as the first is put aside. The test is
`files_that_the_peer_has_no_room_for_do_not_fill_the_backlog`.
The price is that only the node's own disk now limits how many such files wait for a peer that is full.
