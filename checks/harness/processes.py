"""What Linux tells of a process, and limits under which to start one."""

import ctypes
import os
import re
import resource
import signal
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path


def is_gone(pid: int) -> bool:
    """Whether all its threads have ended, so that it has let go of its files and ports."""
    try:
        stat = Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return True
    state, *_, threads = stat.rpartition(")")[2].split()[:18]
    return state == "Z" and int(threads) <= 1


def send_signal(pid: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)


def memory_bytes(pid: int, field: str = "VmRSS") -> int:
    """Raises OSError if the process has ended."""
    if not (found := re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())):
        raise ProcessLookupError(f"{pid} has no {field}")
    return int(found[1]) * 1024


def memory_mb(pid: int, field: str = "VmRSS") -> int:
    """0 if the process has ended."""
    with suppress(OSError):
        return memory_bytes(pid, field) >> 20
    return 0


def obey_permissions() -> None:
    """Even a process of root's then gets EACCES where the mode of a file says so."""
    for capability in (1, 2):  # CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH
        ctypes.CDLL(None).prctl(24, capability, 0, 0, 0)  # PR_CAPBSET_DROP


def room_for(bytes_per_file: int) -> Callable[[], None]:
    """A disk on which no file can grow beyond this size."""
    def before() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (bytes_per_file, bytes_per_file))
    return before
