"""What intruders and hostile labs say to nodes. This is the only part of the check that knows more than the documents say."""
import os

from ..harness.member import ALL_BINS, deposit_page, new_deposit, number, restore

FETCH, CHUNK, END = 2, 5, 6
TIMEOUT = 4


def swelling_restore():
    """16 KB that stand for 6 MB. Its numbers leave a gap, so the directory can only reject it."""
    return restore(900000, [new_deposit(os.urandom(32), bins=ALL_BINS) for _ in range(128)])


def swelling_reply(version):
    """A lab's reply to no request, with 32 MB of empty ceilings."""
    count = (16 << 20) - 16
    return version + b"\x00\x01\x00\x00\x00" + number(count) + bytes(2 * count)


def gives_records(link):
    """Whether the directory tells a lab of its own records."""
    return link.call(deposit_page(1 << 30))[0]


def gives_file(link, digest):
    """Whether a lab's node hands out any of a deposit's file."""
    link.send(bytes([FETCH]) + bytes.fromhex(digest))
    has_bytes = False
    while (kind := link.receive()[0]) != END:
        has_bytes |= kind == CHUNK
    return has_bytes
