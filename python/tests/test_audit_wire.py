"""The audit's client dates an answer by when it came, however late it reads it."""

import importlib
import socket
import sys
import threading
import time
from pathlib import Path

import pytest


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux dates the bytes of TCP")
def test_an_answer_is_dated_by_its_own_bytes_and_not_by_a_hang_up(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.syspath_prepend(Path(__file__).parents[2])
    wire = importlib.import_module("checks.harness.wire")
    times: dict[str, float] = {}
    asked, done = threading.Event(), threading.Event()

    def serve(listener: socket.socket) -> None:
        with listener.accept()[0] as link:
            request = link.recv(4096)
            asked.wait()
            time.sleep(0.5)
            times["before"] = time.time()
            link.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}")
            times["after"] = time.time()
            time.sleep(0.5)
            if b"connection: close" in request.lower():
                link.shutdown(socket.SHUT_WR)
            done.set()
            link.recv(1)

    def starved_clock() -> float:
        """Once the request has left, the client does not run until the server is done."""
        now = time.time()
        if "began" in times:
            asked.set()
            done.wait()
        times.setdefault("began", now)
        return now

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=(listener,), daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        outcome = wire.exchange(url, wire.message("GET", "/"), 30, starved_clock)
    assert outcome["status"] == 200
    assert times["before"] - 0.25 < outcome["got"] < times["after"] + 0.25
