"""Waiting, and a probe's verdict. The exit status is 0 if all holds, 1 if the bug shows, and 2 if the scene could not be staged."""

import sys
import time
from collections.abc import Callable
from typing import NoReturn, TypeVar

Found = TypeVar("Found")
Check = Callable[[], object]
"""Returns what fell short, or None."""


def unstaged(why: object) -> NoReturn:
    print("the scene could not be staged:", why)
    sys.exit(2)


def need(what: object, holds: object) -> None:
    if not holds:
        unstaged(what)


def within(seconds: float, test: Callable[[], Found], pause: float = 0.3) -> Found:
    """What `test` gives as soon as it gives something, or its last result once the time is over."""
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(pause)
    return found


def until(what: object, test: Callable[[], Found | None], seconds: float = 40) -> Found:
    """Like `within`, for something without which the scene cannot go on."""
    return within(seconds, test) or unstaged(what)


def judge(*checks: Check) -> NoReturn:
    """Arguments on the command line pick checks by name."""
    faults = {}
    for check in checks:
        if len(sys.argv) == 1 or check.__name__ in sys.argv[1:]:
            try:
                faults[check.__name__] = check()
            except Exception as error:
                faults[check.__name__] = repr(error)
            print(f"{check.__name__}: {faults[check.__name__] or 'holds'}", flush=True)
    short = [name for name, fault in faults.items() if fault]
    print(f"{len(faults) - len(short)} of {len(faults)} hold; short: {short}")
    sys.exit(bool(short))


def judge_after_control(control: Check, *checks: Check) -> NoReturn:
    """If the control falls short, the scene could not be staged."""
    has_failed = False
    for check in (control, *checks):
        try:
            fault = check()
        except (AssertionError, RuntimeError, OSError) as error:
            unstaged(f"{check.__name__}: {error!r}")
        print(f"{check.__name__}: {fault or 'holds'}", flush=True)
        need("the control holds", not fault or check is not control)
        has_failed |= bool(fault)
    sys.exit(has_failed)
