"""errors.py: a request that the gateway will not serve raises `Rejected`, whose "message says what to change". The package means to work under
`multiprocessing`. `Rejected` cannot be unpickled. So in a worker of `multiprocessing.Pool`, a wrong or expired token, or a misspelt lab, ends the parent's
thread of results, and `map` never returns. With `control`, the worker's error is a `SpectrumError`."""
import multiprocessing
import os
import signal
import sys
import threading

import spectramesh

from checks.harness.scene import staged
from checks.harness.spectra import spectrum_of


def search(folder):
    spectrum = spectrum_of("LVNELTEFAK") | ({"precursor_mz": None} if "control" in sys.argv else {})
    return len(spectramesh.Client.from_mesh(folder).search(spectrum, labs=None if "control" in sys.argv else ["lab-misspelt"]))


def script(folder):
    os.setsid()
    threading.excepthook = lambda end: print("a thread of the pool ends with", repr(end.exc_value), flush=True)
    try:
        forking.Pool(2).map(search, [folder])
    except spectramesh.MeshError as error:
        print("map raises", repr(error), flush=True)
        is_told.set()


forking = multiprocessing.get_context("fork")
with staged("--labs", 1) as mesh:
    is_told = forking.Event()
    (user := forking.Process(target=script, args=[mesh.folder])).start()
    user.join(30)
    if user.is_alive():
        print("map has not returned after 30 s")
        os.killpg(user.pid, signal.SIGKILL)
sys.exit(not is_told.is_set())
