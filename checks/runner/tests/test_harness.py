"""A harness that hid a cut reply or a failed wait would make every probe pass."""

import contextlib
import io
import socket
import struct
import tempfile
import threading
import time
import unittest
from pathlib import Path
from unittest.mock import patch

from checks.harness.client import call, text_at
from checks.harness.ports import address_of
from checks.harness.verdict import judge, judge_after_control, until
from checks.runner.imports import broken_imports

HEAD = b"HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\n"


def replying(reply):
    """The URL of a server that sends this once, and then resets the connection."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        with listener, listener.accept()[0] as link:
            link.recv(4096)
            link.sendall(reply)
            time.sleep(0.1)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    threading.Thread(target=serve).start()
    return f"http://{address_of(listener)}/"


def holds():
    return None


def falls_short():
    return "short"


def raises():
    raise OSError


class Harness(unittest.TestCase):
    def status_of(self, function, *arguments):
        with patch("sys.argv", ["probe"]), contextlib.redirect_stdout(io.StringIO()), self.assertRaises(SystemExit) as end:
            function(*arguments)
        return end.exception.code

    def test_a_whole_reply_a_cut_one_and_none_differ(self):
        replies = [HEAD + b"[1]", HEAD + b"[1", b""]
        self.assertEqual([call(replying(reply)) for reply in replies], [(200, [1]), (200, None), (0, None)])
        self.assertEqual([text_at(replying(reply), 30) for reply in replies], [(200, "[1]"), (0, ""), (0, "")])

    def test_only_checks_that_all_hold_pass(self):
        self.assertEqual([self.status_of(judge, last, holds) for last in (holds, falls_short, raises)], [0, 1, 1])
        self.assertEqual([self.status_of(judge_after_control, holds, last) for last in (holds, falls_short, raises)], [0, 1, 2])
        self.assertEqual(self.status_of(judge_after_control, falls_short, holds), 2)
        self.assertEqual(self.status_of(until, "never", holds, 0), 2)

    def test_an_import_that_leads_nowhere_is_found(self):
        with tempfile.TemporaryDirectory() as scratch:
            (package := Path(scratch, "checks")).mkdir()
            (package / "kit.py").write_text("def here(): pass")
            (package / "probe.py").write_text("import os, kit\nfrom . import kit\nfrom .kit import here, gone\nfrom checks.lost import thing")
            self.assertEqual([*broken_imports(package)], [f"checks/probe.py cannot import {name}" for name in ("kit", "kit.gone", "lost.thing")])
