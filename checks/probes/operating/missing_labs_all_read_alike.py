"""watching.md: `status --lab` and `lab doctor` say what is wrong with a lab, since when, and what to do.

Each lab of one mesh gets another fault, all at once, and nobody searches. It needs root, for a firewall and a small disk of its own."""
import http.server
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime

from checks.harness.folders import copy_folder
from checks.harness.machine import BINARY, ROOT
from checks.harness.scene import end_node, staged
from checks.harness.verdict import judge
from checks.probes.kits.diagnosis_kit import Patient

if not os.environ.get("PROBE_IS_APART"):
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]], os.environ | {"PROBE_IS_APART": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
CLOSED_PORT = socket.socket()
CLOSED_PORT.bind(("127.0.0.1", 0))
NOWHERE = f"127.0.0.1:{CLOSED_PORT.getsockname()[1]}"


def restart(lab, **settings):
    end_node(lab.node)
    lab.set(**settings)
    lab.start()


def files_of(lab):
    return {path: (path.stat().st_ctime_ns, path.stat().st_size) for home in (lab.data, lab.file.parent) for path in (home, *home.rglob("*"))}


def shift_clock(lab, days):
    library, shift = lab.file.with_name("clock.so"), lab.file.with_name("clock")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, ROOT / "checks/promises/clock.c"], check=True)
    shift.write_bytes(struct.pack("qq", 0, days * 86400 * 10**9))
    lab.environment = {"LD_PRELOAD": str(library), "CHECK_CLOCK": str(shift)}


def slow_way_to(address, is_quick):
    """An address from which 80 KB a second go to this one and back, until `is_quick` is set."""
    def carry(source, sink):
        with suppress(OSError), source, sink:
            while piece := source.recv(8000):
                sink.sendall(piece)
                is_quick.wait(len(piece) / 80_000)

    def accept():
        while near := server.accept()[0]:
            try:
                far = socket.create_connection(tuple(address.rsplit(":", 1)))
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                threading.Thread(target=carry, args=ends, daemon=True).start()

    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{server.getsockname()[1]}"


def well(lab):
    assert lab.status().stdout.startswith(f"{lab.lab} is well.") and lab.doctor().stdout.startswith(f"{lab.lab} is well.")
    unknown = lab.mesh.run("status", "--lab", "nobody")
    assert unknown.returncode == 1 and "no lab is named nobody" in unknown.stderr


def stopped(lab):
    began = time.time()
    end_node(lab.node)
    ended, before = time.time(), files_of(lab)
    time.sleep(15)
    for finding in lab.both_read("stopped", searched=False):
        assert began - 12 < datetime.fromisoformat(finding["since"]).timestamp() < ended + 12, finding
    assert re.search(r"is missing from searches.\n\nstopped .*\n  What: .*\n  Since:  20.* ago\n  To do:  Start", lab.status().stdout)
    assert files_of(lab) == before, "the doctor changed a file"
    lab.start()
    lab.both_read(searched=True)


def killed(lab):
    lab.mesh.kill(lab.node)
    lab.both_read("crashed", searched=False)


def frozen(lab):
    os.kill(lab.node["pid"], signal.SIGSTOP)
    try:
        lab.both_read("frozen", searched=False)
        # The doctor's own connections, which bear the node's certificate, have come and gone by now.
        assert lab.reads(lab.status, "frozen")["since"]
    finally:
        os.kill(lab.node["pid"], signal.SIGCONT)
    lab.both_read(searched=True)


def switched_off(lab):
    os.kill(lab.node["pid"], signal.SIGSTOP)
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    ends = [[end.rsplit(":")[-1] for end in line.split()[3:5]] for line in sockets if f"pid={lab.node['pid']}," in line]
    rules = "".join(f"tcp sport {one} tcp dport {other} drop\n" for pair in ends for one, other in (pair, pair[::-1]))
    subprocess.run(["nft", "-f", "-"], input=f"table ip off {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n", text=True, check=True)
    lab.mesh.kill(lab.node)
    assert "look the same" in lab.reads(lab.status, "silent", searched=False)["what"]


def suspended(lab):
    lab.mesh.run("admin", "suspend-lab", lab.lab)
    time.sleep(25)
    finding = lab.both_read("suspended", searched=False)[0]
    assert f"reinstate-lab {lab.lab}" in finding["advice"] and finding["for_seconds"] >= 10, finding


def revoked(lab):
    lab.mesh.run("admin", "revoke-certificate", lab.node["name"])
    lab.reads(lab.status, "revoked", searched=False)
    lab.reads(lab.doctor, "revoked")


def one_leaf(lab):
    restart(lab, leaves=lab.settings["role"]["lab"]["leaves"][:1], allowed_leaves=[])
    assert lab.both_read("one_leaf", searched=True)[0]["since"]
    assert re.search(rf"one_leaf for \d+ s: see `spectramesh status --lab {lab.lab}`", lab.mesh.run("status").stdout)


def wrong_leaves(lab):
    restart(lab, leaves=[NOWHERE], allowed_leaves=[])
    assert NOWHERE in lab.reads(lab.status, "no_leaf", searched=False)["what"]
    assert f"{NOWHERE} (in `leaves`)" in lab.reads(lab.doctor, "address", "no_leaf")["what"]


def wrong_directory(lab):
    end_node(lab.node)
    (lab.data / "tree.json").unlink(missing_ok=True)
    lab.set(directory=[NOWHERE] * 3)
    lab.start()
    lab.reads(lab.status, "no_directory")
    assert f"{NOWHERE} (in `directory`)" in lab.reads(lab.doctor, "address")["what"]


def wrong_certificate(lab):
    other = lab.mesh.folder / "other"
    subprocess.run([BINARY, "admin", "init", "--mesh", other, "--directory", ",".join([NOWHERE] * 3), "--registrar", NOWHERE], check=True, capture_output=True)
    restart(lab, authority=str(other / "admin/authority.pem"))
    lab.reads(lab.doctor, "certificate")
    assert "If it was started again" in lab.reads(lab.status, "stopped", searched=False)["what"]


def wrong_file(lab):
    end_node(lab.node)
    lab.set(leafs=[])
    assert "leafs" in lab.reads(lab.doctor, "configuration")["what"]


def read_only_disk(lab):
    end_node(lab.node)
    subprocess.run(["mount", "--bind", "-o", "ro", lab.data, lab.data], check=True)
    try:
        assert "Read-only" in lab.reads(lab.doctor, "configuration", "stopped")["what"]
    finally:
        subprocess.run(["umount", lab.data], check=True)


def clock_two_days_ahead(lab):
    shift_clock(lab, 2)
    restart(lab)
    assert all("ahead of" in finding["what"] for finding in lab.both_read("clock", searched=True))


def clock_three_years_ahead(lab):
    shift_clock(lab, 3 * 365)
    restart(lab)
    lab.reads(lab.doctor, "clock")


def refusing_proxy(lab):
    class Refusal(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            self.send_error(407)

        def log_message(self, *_):
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Refusal)
    proxy.handle_error = lambda *_: None
    proxy.socket.listen(64)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    address = f"http://127.0.0.1:{proxy.server_port}"
    lab.environment = {"HTTPS_PROXY": address, "https_proxy": address, "NO_PROXY": "", "no_proxy": ""}
    end_node(lab.node)
    (lab.data / "tree.json").unlink(missing_ok=True)
    # Only the proxy ever sees these names.
    lab.set(directory=[f"m{slot}.invalid:443" for slot in range(3)], leaves=["leaf.invalid:443"])
    lab.start()
    assert "407" in lab.reads(lab.doctor, "proxy")["what"]


def damaged(lab):
    end_node(lab.node)
    shutil.rmtree(lab.data)
    lab.start()
    assert "lab deposits" in lab.both_read("damaged", searched=False)[0]["advice"]


def full_memory(lab):
    restart(lab, memory_mb=1)
    assert "memory" in lab.both_read("stuck", "memory_full", searched=False)[1]["what"]


def full_disk(lab):
    end_node(lab.node)
    (disk := lab.mesh.folder / "small").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "small", disk], check=True)
    try:
        copy_folder(lab.data, disk / "data")
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k"], capture_output=True)
        lab.set(data_dir=str(disk / "data"))
        lab.start()
        assert all("only 0 MB free" in finding["what"] for finding in lab.both_read("disk_full", searched=True))
    finally:
        end_node(lab.node)
        subprocess.run(["umount", "--lazy", disk], check=True)


def each_fault_reads_as_itself():
    faults = [well, stopped, killed, frozen, switched_off, suspended, revoked, one_leaf, wrong_leaves, wrong_directory, wrong_certificate, wrong_file,
              read_only_disk, clock_two_days_ahead, clock_three_years_ahead, refusing_proxy, damaged, full_memory, full_disk]
    with staged("--labs", len(faults), "--spectra-per-lab", 200) as mesh, ThreadPoolExecutor(len(faults)) as pool:
        labs = [Patient(mesh, node) for node in mesh.nodes("lab")]
        list(pool.map(lambda lab: lab.both_read(searched=True), labs))
        outcomes = {fault.__name__: pool.submit(fault, lab) for fault, lab in zip(faults, labs)}
        return "".join(f"\n{name}: {outcome.exception()!r}" for name, outcome in outcomes.items() if outcome.exception())


def a_lab_with_two_nodes_loses_one_and_falls_behind():
    with staged("--labs", 1, "--lab-replicas", 2, "--spectra-per-lab", 20_000, "--deposit-size", 500) as mesh:
        first, second = (Patient(mesh, node) for node in mesh.nodes("lab"))
        first.both_read(searched=True)
        second.reads(second.doctor)
        end_node(second.node)
        assert first.reads(first.status, "stopped", "no_peer", searched=True)["node"] == second.node["name"]
        end_node(first.node)
        shutil.rmtree(first.data)
        first.set(peers=[slow_way_to(first.settings["role"]["lab"]["peers"][0], is_quick := threading.Event())])
        first.start()
        first.reads(first.status, "stuck", "stopped", searched=False)
        first.reads(first.doctor, "stuck", "stopped", "no_peer", searched=False)
        second.start()
        assert first.both_read("behind", searched=True)[0]["node"] == first.node["name"]
        is_quick.set()
        first.both_read(searched=True)


judge(each_fault_reads_as_itself, a_lab_with_two_nodes_loses_one_and_falls_behind)
