"""What a compiled client could break for a Python program."""

import multiprocessing
import signal
import socket
import time

import pytest
from conftest import PATIENT, spectrum_of

import spectramesh

SPECTRUM = spectrum_of("LVNELTEFAK", "query")


def test_a_client_that_was_used_before_a_fork_works_in_the_child(mesh):
    client, forking = spectramesh.Client(mesh.url, mesh.token), multiprocessing.get_context("fork")
    expected, answers = client.search(SPECTRUM, deadline_ms=PATIENT), forking.Queue()
    forking.Process(target=lambda: answers.put(client.search(SPECTRUM, deadline_ms=PATIENT)), daemon=True).start()
    assert answers.get(timeout=60)[0].hits == expected[0].hits != []


def test_a_signal_ends_a_search_that_waits():
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with socket.create_server(("127.0.0.1", 0)) as silent:
            client, began = spectramesh.Client(f"http://127.0.0.1:{silent.getsockname()[1]}", "token"), time.monotonic()
            with pytest.raises(KeyboardInterrupt):
                signal.alarm(1)
                client.search(SPECTRUM, deadline_ms=60_000)
    finally:
        signal.signal(signal.SIGALRM, previous)
    assert time.monotonic() - began < 30


def test_a_source_that_fails_gives_its_own_error_and_no_shorter_answer(mesh, queries, tmp_path):
    def breaking():
        yield from [SPECTRUM] * 450
        raise LookupError("the database has gone")

    client, faulty = spectramesh.Client(mesh.url, mesh.token), tmp_path / "faulty.mgf"
    with pytest.raises(LookupError):
        client.search(breaking())
    with pytest.raises(FileNotFoundError):
        client.search(tmp_path / "absent.mgf")
    faulty.write_text(queries.read_text() * 150 + "BEGIN IONS\n200 1\nEND IONS\n" + queries.read_text())
    with pytest.raises(spectramesh.SpectrumError, match="entry 450.*skip_invalid=True"):
        client.identify(faulty)
    answer = client.search(faulty, skip_invalid=True, deadline_ms=PATIENT)
    assert (len(answer), len(answer.skipped)) == (453, 1)


def test_a_run_that_is_rejected_stops_reading_its_source(mesh):
    with pytest.raises(spectramesh.Rejected, match="401"):
        spectramesh.Client(mesh.url, "wrong").search(iter(lambda: SPECTRUM, None))
