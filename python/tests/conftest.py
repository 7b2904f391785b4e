"""A real mesh for all tests, started from the binary that `SPECTRAMESH_BINARY` names."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import sync_playwright
from pyteomics import mass

os.environ["no_proxy"] = "*"  # The tests talk only to their own meshes.
BINARY = os.environ.get("SPECTRAMESH_BINARY", str(Path(__file__).parents[2] / "target/debug/spectramesh"))
ODD_FOLDER = Path(__file__).parents[2] / "testdata/odd-files"
ODD_FILES = json.loads((ODD_FOLDER / "expected.json").read_text())
USI = "mzspec:PXD000001:run7:scan:17"
#: Busy machines must not make answers partial.
PATIENT = 20_000

#: ProForma, and the mass that its modifications add to each residue.
PEPTIDES = {
    "LVNELTEFAK": ("LVNELTEFAK", {}),
    "[Acetyl]-SAM[Oxidation]PLEWHYR": ("SAMPLEWHYR", {0: 42.010565, 2: 15.994915}),
}


def spectrum_of(proforma, seed):
    """Every singly charged b and y ion, at random heights."""
    sequence, shifts = PEPTIDES[proforma]
    heights = random.Random(seed)

    def ion(start, end, kind, charge=1):
        shift = sum(added for place, added in shifts.items() if start <= place < end)
        return mass.fast_mass(sequence[start:end], ion_type=kind, charge=charge) + shift / charge

    cuts = range(1, len(sequence))
    mz = sorted([ion(0, cut, "b") for cut in cuts] + [ion(cut, len(sequence), "y") for cut in cuts])
    intensity = [heights.uniform(40, 100) for _ in mz]
    return {"precursor_mz": ion(0, len(sequence), "M", 2), "charge": 2, "mz": mz, "intensity": intensity}


def mgf_entry(spectrum, **fields):
    fields = {"PEPMASS": spectrum["precursor_mz"], "CHARGE": "2+", **fields}
    lines = [f"{name}={value}" for name, value in fields.items()]
    lines += [f"{mz} {height}" for mz, height in zip(spectrum["mz"], spectrum["intensity"])]
    return "\n".join(["BEGIN IONS", *lines, "END IONS", ""])


def eventually(condition, what):
    give_up = time.monotonic() + 120
    while time.monotonic() < give_up:
        if outcome := condition():
            return outcome
        time.sleep(0.1)
    pytest.fail(f"never happened: {what}")


class Mesh:
    def __init__(self, folder):
        self.folder = folder
        self.manifest = json.loads((folder / "mesh.json").read_text())
        self.url = self.manifest["gateways"][0]
        self.token = self.manifest["researchers"][0]["token"]

    def command(self, *arguments):
        return [BINARY, *map(str, arguments), "--mesh", str(self.folder)]

    def run(self, *arguments, status=0):
        return self.run_alone(*arguments, "--mesh", self.folder, status=status)

    def run_alone(self, *arguments, status=0):
        """Without `--mesh`."""
        done = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=300)
        assert done.returncode == status, done.stderr
        return done

    def json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout.splitlines()[-1])

    def get(self, path, token=None):
        """The status, and the JSON body."""
        request = urllib.request.Request(self.url + path, headers={"Authorization": f"Bearer {token or self.token}"})
        try:
            with urllib.request.urlopen(request) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def await_deposit(self, queries, lab, deposit):
        def is_covered():
            found = self.json("search", queries, "--deadline-ms", PATIENT)
            return found["status"] == "complete" and found["coverage"]["covered"][lab] >= deposit

        eventually(is_covered, f"deposit {deposit} of {lab} is covered")

    @contextlib.contextmanager
    def paused(self, name, queries):
        (pid,) = [node["pid"] for node in self.manifest["nodes"] if node["name"] == name]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)
            self.run("search", queries, "--require-complete")

    @contextlib.contextmanager
    def guarded(self, lab, verb="allow"):
        self.run("policy", verb, "--everyone", "--lab", lab)
        try:
            yield
        finally:
            self.run("policy", "trust", "--everyone", "--lab", lab)


@contextlib.contextmanager
def running(folder, *flags):
    # In a session of its own. The kernel wakes the stopped processes of a group that is orphaned, as ours is if the
    # shell that started the tests in the background exits.
    up = subprocess.Popen([BINARY, "up", "--dir", folder, *flags], start_new_session=True)
    try:
        eventually(lambda: up.poll() is not None or (folder / "mesh.json").exists(), "the mesh is up")
        yield Mesh(folder)
    finally:
        up.terminate()
        up.wait()


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture(scope="session")
def queries(tmp_path_factory):
    """One spectrum of each of `PEPTIDES`, and one that matches nothing."""
    path = tmp_path_factory.mktemp("queries") / "queries.mgf"
    stranger = {"precursor_mz": 9000.0, "mz": [200.0], "intensity": [1.0]}
    spectra = [spectrum_of(peptide, "query") for peptide in PEPTIDES] + [stranger]
    path.write_text("".join(mgf_entry(each, TITLE=f'"query" {n}') for n, each in enumerate(spectra)))
    return path


@pytest.fixture(scope="session")
def mesh(tmp_path_factory, queries):
    """Four labs of generated spectra. The first two hold one of `PEPTIDES` each, and only the first shows peaks."""
    folder = tmp_path_factory.mktemp("mesh")
    flags = ["--labs", "4", "--spectra-per-lab", "5000", "--set", "lab-0000.peaks_shown_per_hour=400"]
    with running(folder, *flags) as mesh:
        for lab, peptide in zip(["lab-0000", "lab-0001"], PEPTIDES):
            library = tmp_path_factory.mktemp("library") / "library.mgf"
            library.write_text(mgf_entry(spectrum_of(peptide, "library"), SEQ=peptide, USI=USI))
            mesh.await_deposit(queries, lab, mesh.json("deposit", library, "--lab", lab)["deposit"])
        yield mesh


@pytest.fixture(scope="session")
def real_queries():
    """Each real query file, with its count of MS2 entries."""
    if "SPECTRAMESH_DATA" not in os.environ:
        pytest.skip("REAL DATA NOT CHECKED: set SPECTRAMESH_DATA")
    folder = Path(os.environ["SPECTRAMESH_DATA"])
    counts = json.loads((folder / "counts.json").read_text())
    files = {folder / name: facts["ms2_spectra"] for name, facts in counts.items() if name.startswith("queries/")}
    assert files
    return files
