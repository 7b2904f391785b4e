"""What the probes of the command line share: spectra with real b and y ions, and a few waits."""
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

from checks.probes.kits.scene import BINARY, call, until

BINARY = os.path.abspath(BINARY)

RESIDUES = dict(zip("GASPVTLNDQKEMHFRYW", [57.021464, 71.037114, 87.032028, 97.052764, 99.068414, 101.047679, 113.084064, 114.042927,
                                           115.026943, 128.058578, 128.094963, 129.042593, 131.040485, 137.058912, 147.068414,
                                           156.101111, 163.063329, 186.079313]))
WATER, PROTON = 18.010565, 1.007276


def peptide_number(number):
    """A tryptic peptide of 11 residues, always the same for one number."""
    return "".join(random.Random(number).choices("GASPVTLNDQEMHFYW", k=10)) + "K"


def spectrum_of(peptide):
    """Its singly charged b and y ions, at charge 2."""
    masses, heights = [RESIDUES[residue] for residue in peptide], random.Random(peptide)
    mz = sorted([sum(masses[:cut]) + PROTON for cut in range(1, len(masses))] + [sum(masses[cut:]) + WATER + PROTON for cut in range(1, len(masses))])
    return {"precursor_mz": round((sum(masses) + WATER) / 2 + PROTON, 5), "charge": 2, "mz": [round(each, 4) for each in mz],
            "intensity": [heights.randint(40, 100) for _ in mz]}


def mgf(peptide, **fields):
    """An entry with the peaks of `peptide`. Give SEQ= for a library, or TITLE= for a query."""
    spectrum = spectrum_of(peptide)
    lines = [f"{name}={value}" for name, value in {"PEPMASS": spectrum["precursor_mz"], "CHARGE": "2+", **fields}.items() if value is not None]
    return "\n".join(["BEGIN IONS", *lines, *(f"{mz} {height}" for mz, height in zip(spectrum["mz"], spectrum["intensity"])), "END IONS", ""])


def library(numbers):
    return "".join(mgf(peptide_number(number), SEQ=peptide_number(number)) for number in numbers)


def hits_of(mesh, peptide):
    status, answer = mesh.search([spectrum_of(peptide)], deadline_ms=3000)
    return [hit for hit in answer["results"][0]["hits"] if hit["peptide"] == peptide] if status == 200 else []


def await_count(mesh, lab, count):
    """Until every gateway covers the lab with so many deposits."""
    body = json.dumps({"spectra": [spectrum_of("PEPTLDEK")]}).encode()
    counts = lambda: [(call(url + "/v1/search", mesh.token(0), body)[1] or {}).get("coverage", {}).get("covered", {}).get(lab) for url in mesh.layout["gateways"]]
    until(f"{lab} is covered with {count} deposits", lambda: set(counts()) == {count})


def listed(mesh, lab=0, node=0):
    """The rows of one node's list of deposits, or none."""
    lab = mesh.layout["labs"][lab]
    status, body = call(lab.get("deposit_urls", [lab["deposit_url"]])[node] + "/v1/deposits", lab["token"], timeout=3)
    return body["deposits"] if status == 200 else []


def cut_off(mesh, names, others):
    """A partition, in a mesh that was started with --network-faults."""
    names, others = json.dumps(names), json.dumps(others)
    (mesh.folder / "faults.toml").write_text(f"[[cuts]]\nfrom = {names}\nto = {others}\n[[cuts]]\nfrom = {others}\nto = {names}\n")


def heal(mesh):
    (mesh.folder / "faults.toml").write_text("")


@contextmanager
def paused(*nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            with suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGCONT)


def start_watch(mesh, folder, log, *flags, lab=0, **options):
    watcher = subprocess.Popen([BINARY, "lab", "watch", str(folder), "--mesh", str(mesh.folder), "--lab", f"lab-{lab:04}", *map(str, flags)],
                               stdout=open(log, "a"), stderr=subprocess.STDOUT, **options)
    mesh.started.append(watcher)
    return watcher


def held(folder):
    """The files for which `lab watch` waits for an answer."""
    done = subprocess.run([BINARY, "lab", "approve", folder, "--json"], capture_output=True, text=True)
    return [row["file"] for row in json.loads(done.stdout)["held"] if not row["answer"]] if done.returncode == 0 else []


def answering(seconds, test, *files):
    """Like `within`, with a curator who approves these files whenever they are held, and no others."""
    def look():
        for file in files:
            if file.name in held(file.parent):
                subprocess.run([BINARY, "lab", "approve", file.parent, file.name], stdout=subprocess.DEVNULL)
        return test()
    return within(seconds, look)


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def join_lab(mesh, name, scratch):
    """Lets a new lab join, as operating.md says, and gives a function that deposits a text there."""
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    registrar, listen = free_address(), free_address()
    mesh.started.append(subprocess.Popen([BINARY, "admin", "serve", "--listen", registrar, "--mesh", mesh.folder], **quiet))
    subprocess.run([BINARY, "admin", "invite", name, "--contact", "ada@hill.example", "--registrar", registrar, "--mesh", mesh.folder], cwd=scratch, **quiet)
    join = [BINARY, "join", scratch / f"{name}.invitation", "--dir", scratch / name, "--listen", listen]
    token = until("the lab joins", lambda: (done := subprocess.run([*join, "--no-start"], capture_output=True, text=True)).returncode == 0 and done.stdout).split()[-1]
    mesh.started.append(subprocess.Popen(join, **quiet))
    return lambda text: until("the new lab deposits", lambda: call(f"http://{listen}/v1/deposits?name=a.mgf", token, text.encode())[0] in (200, 201))


def within(seconds, test):
    """What `test` gives, or nothing once the time is over."""
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(0.3)
    return found


def need(what, holds):
    if not holds:
        print("the scene could not be staged:", what)
        sys.exit(2)
