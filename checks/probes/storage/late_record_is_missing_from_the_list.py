"""deposits.md: "`spectramesh lab deposits` names all the absent deposits at once."

A lone node asks the directory to record a deposit, and the network holds that request up. The node dies, and returns on an empty disk. Its curator restores all
that the list names, and only then does the request arrive. With CONTROL=1 it arrives before the node returns."""
import os, shutil, signal, threading, time
from contextlib import suppress
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.relays import SharedLink
from checks.harness.spectra import library
from checks.harness.verdict import judge, need, until, within

LARGER_THAN_A_READ = 400


class HoldingLink(SharedLink):
    """While `is_open` is clear, a connection stops at its first large request. What it holds outlives the sender."""

    def __init__(self, target, is_open, has_held):
        self.is_open, self.has_held = is_open, has_held
        super().__init__(target)

    def carry(self, way, source, sink):
        with suppress(OSError):
            while piece := source.recv(65536):
                if way == 0 and len(piece) > LARGER_THAN_A_READ and not self.is_open.is_set():
                    self.has_held.set()
                    self.is_open.wait()
                sink.sendall(piece)


def to_restore(mesh):
    listed = until("the node lists its deposits", lambda: (reply := mesh.at_lab("hill", "/v1/deposits?confirmed=true"))[0] == 200 and reply[1])
    return [row["name"] for row in listed["deposits"] if row.get("restore")]


def one_list_names_all_that_is_absent():
    is_open, has_held = threading.Event(), threading.Event()
    is_open.set()
    files = {"run-1.mgf": library([1]).encode(), "late.mgf": library(range(100, 700)).encode()}
    send = lambda name: mesh.at_lab("hill", f"/v1/deposits?name={name}", files[name])[0]
    with founded(OperatedMesh) as mesh:
        mesh.join("hill", start=False)
        config = mesh.folder / "hill/node.toml"
        direct = through_links = config.read_text()
        for address in mesh.directory:
            through_links = through_links.replace(address, HoldingLink(address, is_open, has_held).address)
        config.write_text(through_links)
        mesh.start("hill")
        mesh.deposit("hill", 1)
        is_open.clear()
        threading.Thread(target=send, args=["late.mgf"], daemon=True).start()
        need("the request is held up", has_held.wait(5))
        mesh.stop("hill", how=signal.SIGKILL)
        if os.environ.get("CONTROL"):
            is_open.set()
        shutil.rmtree(mesh.folder / "hill/data")
        config.write_text(direct)
        mesh.start("hill")
        named = to_restore(mesh)
        is_open.set()
        time.sleep(1)
        for name in named:
            until(f"{name} is restored", lambda: send(name) in (200, 201))
        if late := within(5, lambda: to_restore(mesh)):
            return f"the list named {named}, which were restored. Now it names {late}, and the answer is {mesh.search([1])}"


judge(one_list_names_all_that_is_absent)
