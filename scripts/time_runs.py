#!/usr/bin/env python3
"""Times a whole run through the command and Python, against a mesh that it starts on a simulated worldwide network.

    pip install ./python
    scripts/time_runs.py run.mzML --binary target/release/spectramesh

The MS2 spectra of the files are repeated up to --spectra, and written as one mzML. Each line gives the wall time, and the client's
CPU time and memory. Its digest is that of the results, so two versions can be seen to agree. To time an earlier version, give its
command with --binary, and a Python that has its package with --python.
"""

import argparse
import base64
import contextlib
import csv
import hashlib
import itertools
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from array import array
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from spectramesh.spectra import Spectrum, entries_of

JOBS = ["search", "identify", "python-search", "python-identify", "uplink"]
SIGHTINGS_JOBS = ["seen", "python-seen", "http-seen", "page-seen"]
UPLINK_BYTES_PER_S = 10e6 / 8
#: As plain JSON, so many real spectra are about 12 MB.
UPLINK_SPECTRA = 2000
IN_PYTHON = """import sys, spectramesh
_, job, mesh, run = sys.argv
found = getattr(spectramesh.Client.from_mesh(mesh), job)(run)
print("Complete" if found.coverage.complete else "PARTIAL", len(found))"""

IN_A_BROWSER = """import json, shutil, sys, time
from playwright.sync_api import sync_playwright
_, job, mesh, run = sys.argv
layout = json.load(open(f"{mesh}/mesh.json"))
with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{layout['gateways'][0]}/#token={layout['researchers'][0]['token']}")
    page.click("#settings summary")
    page.fill("[name=isotope_errors]", "0, 1, 2")
    page.fill("[name=deadline_ms]", "5000")
    page.set_input_files("#file", run)
    page.wait_for_selector("#download-matches", timeout=600_000)
    print(page.inner_text("#status").upper())
    if job == "page-seen":
        began = time.monotonic()
        page.click("#see-all" if page.is_visible("#see-all") else "#see-one")
        page.wait_for_selector("#download-sightings", timeout=600_000)
        print(page.inner_text("#sightings p").upper(), "TOOK", time.monotonic() - began)"""

OVER_HTTP = """import json, sys, time, urllib.request
from spectramesh.spectra import entries_of
_, mesh, run = sys.argv
layout, spectra = json.load(open(f"{mesh}/mesh.json")), [vars(entry) for entry in entries_of(run)]
bodies = [json.dumps({"spectra": spectra[at:at + 200]}).encode() for at in range(0, len(spectra), 200)]
began, headers = time.monotonic(), {"Authorization": f"Bearer {layout['researchers'][0]['token']}"}
for body in bodies:
    print(json.load(urllib.request.urlopen(urllib.request.Request(f"{layout['gateways'][0]}/v1/sightings", body, headers)))["status"].upper())
print("TOOK", time.monotonic() - began)"""


def term(number: int, name: str, value: object = "") -> str:
    return f'<cvParam cvRef="MS" accession="MS:{number}" name="{name}" value="{value}"/>\n'


def binary_array(values: Sequence[float], code: str, terms: str) -> str:
    text = base64.b64encode(zlib.compress(array(code, values).tobytes())).decode()
    return f'<binaryDataArray encodedLength="{len(text)}">{terms}{term(1000574, "zlib compression")}<binary>{text}</binary></binaryDataArray>\n'


def as_mzml(spectrum: Spectrum) -> str:
    """All that follows the id in its element."""
    ion = term(1000744, "selected ion m/z", spectrum.precursor_mz) + (term(1000041, "charge state", spectrum.charge) if spectrum.charge else "")
    return (
        f'defaultArrayLength="{len(spectrum.mz)}">{term(1000511, "ms level", 2)}{term(1000127, "centroid spectrum")}'
        f'<precursorList count="1"><precursor><selectedIonList count="1"><selectedIon>{ion}</selectedIon></selectedIonList></precursor></precursorList>'
        '<binaryDataArrayList count="2">'
        + binary_array(spectrum.mz, "d", term(1000523, "64-bit float") + term(1000514, "m/z array"))
        + binary_array(spectrum.intensity, "f", term(1000521, "32-bit float") + term(1000515, "intensity array"))
        + "</binaryDataArrayList></spectrum>\n"
    )


def write_runs(files: list[Path], counts: dict[Path, int]) -> int:
    """Returns how many different spectra there are."""
    spectra = [as_mzml(entry) for file in files for entry in entries_of(file) if isinstance(entry, Spectrum)]
    for path, count in counts.items():
        with path.open("w") as out:
            out.write(f'<mzML xmlns="http://psi.hupo.org/ms/mzml" version="1.1.0"><run id="run"><spectrumList count="{count}">\n')
            out.writelines(f'<spectrum index="{n}" id="scan={n + 1}" {rest}' for n, rest in zip(range(count), itertools.cycle(spectra)))
            out.write("</spectrumList></run></mzML>\n")
    return len(spectra)


def thin_uplink(gateway: str) -> str:
    """The address of a proxy whose connections share one rate on the way up."""
    listener, line = socket.create_server(("127.0.0.1", 0)), threading.Lock()

    def carry(source: socket.socket, sink: socket.socket, is_up: bool) -> None:
        with contextlib.suppress(OSError):
            while piece := source.recv(16384):
                if is_up:
                    with line:
                        time.sleep(len(piece) / UPLINK_BYTES_PER_S)
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_RDWR)

    def serve() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", urlsplit(gateway).port or 80))
            for way in (near, far, True), (far, near, False):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


@contextlib.contextmanager
def running_mesh(options: argparse.Namespace, folder: Path) -> Iterator[None]:
    flags = ["--labs", str(options.labs), "--spectra-per-lab", str(options.spectra_per_lab), "--wan", options.wan, "--seed", str(options.seed)]
    with subprocess.Popen([options.binary, "up", "--dir", folder, *flags], stdout=subprocess.DEVNULL) as up:
        try:
            while not (folder / "mesh.json").exists():
                if up.poll() is not None:
                    sys.exit("the mesh did not start")
                time.sleep(0.1)
            for number, library in enumerate(options.libraries):
                deposit = [options.binary, "deposit", library, "--mesh", folder, "--lab", f"lab-{number % options.labs:04}"]
                subprocess.run(deposit, check=True, stdout=subprocess.DEVNULL)
            time.sleep(10)  # By then every deposit is searched.
            yield
        finally:
            up.terminate()


def digest_of(table: Path, columns: list[str]) -> str:
    digest = hashlib.sha256()
    with table.open() as rows:
        for row in csv.DictReader(rows, delimiter="\t"):
            digest.update("\t".join(row[column] for column in columns).encode() + b"\n")
    return digest.hexdigest()[:8]


def time_job(job: str, options: argparse.Namespace, work: Path) -> str:
    mesh, run, table, columns = work / "mesh", work / "run.mzML", work / "hits.tsv", ["id", "peptide", "score", "lab", "deposit", "index"]
    if job == "uplink":
        layout = json.loads((mesh / "mesh.json").read_text())
        url, token = thin_uplink(layout["gateways"][0]), layout["researchers"][0]["token"]
        command = [options.binary, "search", work / "short.mzML", "-o", table, "--url", url, "--token", token]
    elif job in ("search", "seen"):
        command = [options.binary, job, run, "-o", table, "--mesh", mesh, *options.flags.split()]
        columns = columns if job == "search" else ["id", "lab", "score", "spectra", "deposits"]
    elif job == "identify":
        command = [options.binary, job, run, "-o", work / "out", "--mesh", mesh, *options.flags.split()]
        table, columns = work / "out/psms.tsv", [*columns, "q_value"]
    elif job in ("page", "page-seen"):
        command, columns = [options.python, "-c", IN_A_BROWSER, job, mesh, run], []
    elif job == "http-seen":
        command, columns = [options.python, "-c", OVER_HTTP, mesh, run], []
    else:
        command, columns = [options.python, "-c", IN_PYTHON, job.removeprefix("python-"), mesh, run], []

    began = time.monotonic()
    with (work / "said").open("w") as log:
        _, status, usage = os.wait4(subprocess.Popen(command, stdout=log, stderr=log).pid, 0)
    seconds, said = time.monotonic() - began, (work / "said").read_text()
    # These jobs have more to do before they ask, and time themselves.
    seconds = float(said.split("TOOK")[-1]) if "TOOK" in said else seconds
    line = f"{job:16}{seconds:7.2f} s{usage.ru_utime + usage.ru_stime:7.1f} s of CPU{usage.ru_maxrss / 1024:7.0f} MB  "
    if status:
        return f"{line}FAILED: {said[-200:].strip()}"
    return f"{line}{'partial' if 'PARTIAL' in said else 'complete'}  {digest_of(table, columns) if columns else ''}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--libraries", nargs="*", type=Path, default=[], help="real libraries to deposit beside the generated spectra")
    parser.add_argument("--spectra", type=int, default=48_417)
    parser.add_argument("--labs", type=int, default=20)
    parser.add_argument("--spectra-per-lab", type=int, default=100_000)
    parser.add_argument("--wan", default="global")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", nargs="+", choices=[*JOBS, "page", *SIGHTINGS_JOBS], default=JOBS,
                        help="page needs playwright and Chromium, and searches as `identify`")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--flags", default="", help="for `search` and `identify`, as in --flags='--parallel 4'")
    parser.add_argument("--binary", default="spectramesh")
    parser.add_argument("--python", default=sys.executable)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        work = Path(scratch)
        # In another process, since a child's peak memory counts its parent's.
        with ProcessPoolExecutor(1) as pool:
            different = pool.submit(write_runs, options.files, {work / "run.mzML": options.spectra, work / "short.mzML": UPLINK_SPECTRA}).result()
        print(f"{options.spectra} spectra, made of {different}, in {(work / 'run.mzML').stat().st_size / 1e6:.0f} MB")
        with running_mesh(options, work / "mesh"):
            for _, job in itertools.product(range(options.rounds), options.jobs):
                print(time_job(job, options, work), flush=True)


if __name__ == "__main__":
    main()
