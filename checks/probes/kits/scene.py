"""What the short, staged checks share: a mesh to poke at, one call at a time."""
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

BINARY = os.environ.get("SPECTRAMESH", "target/release/spectramesh")
PEAKS = {"mz": [200.1, 300.2, 400.3, 520.4], "intensity": [10, 20, 30, 40]}
PRECURSORS = {"PEPTIDEWWK": 650.8141, "LVNELTEFAK": 582.3190, "AEFVEVTK": 461.7477}  # at charge 2


def real_data():
    """The folder of real spectra, for the few probes that need it."""
    if not (folder := os.environ.get("SPECTRAMESH_DATA")):
        print("the scene could not be staged: set SPECTRAMESH_DATA to the folder of real spectra")
        sys.exit(2)
    return Path(folder)


def entry(peptide, precursor=None):
    peaks = "".join(f"{mz} {intensity}\n" for mz, intensity in zip(*PEAKS.values()))
    return f"BEGIN IONS\nPEPMASS={precursor or PRECURSORS[peptide]}\nCHARGE=2+\nSEQ={peptide}\n{peaks}END IONS\n".encode()


def noise(count):
    return [{"precursor_mz": random.uniform(450, 800), "charge": 2, "mz": [random.uniform(150, 1200) for _ in range(50)],
             "intensity": [random.uniform(5, 100) for _ in range(50)]} for _ in range(count)]


def until(what, test, seconds=40):
    """Waits for `test` to give something. Exit status 2 says that the scene could not be staged."""
    end = time.monotonic() + seconds
    while not (found := test()):
        if time.monotonic() > end:
            print("the scene could not be staged:", what)
            sys.exit(2)
        time.sleep(0.3)
    return found


def call(url, token=None, body=None, method=None, timeout=30):
    """(status, JSON or None); the status is 0 if no reply came."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/octet-stream" if "/deposits" in url else "application/json"}
    try:
        reply = urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method), timeout=timeout)
    except urllib.error.HTTPError as error:
        reply = error
    except OSError:
        return 0, None
    with suppress(ValueError, OSError):
        return reply.status, json.load(reply)
    return reply.status, None


class Scene:
    def __init__(self, folder):
        self.folder, self.started = folder, []
        self.layout = json.loads((folder / "mesh.json").read_text())

    def nodes(self, role):
        return [node for node in self.layout["nodes"] if node["role"] == role]

    def token(self, researcher):
        return self.layout["researchers"][researcher]["token"]

    def search(self, spectra, researcher=0, **options):
        return call(self.layout["gateways"][0] + "/v1/search", self.token(researcher), json.dumps({"spectra": spectra, **options}).encode(),
                    timeout=options.get("deadline_ms", 1000) / 1000 + 2)

    def ask(self, peptide, **options):
        """(peptides found, coverage) for the spectrum that `entry` deposits; a refusal covers nothing."""
        status, answer = self.search([{"precursor_mz": PRECURSORS[peptide], "charge": 2, **PEAKS}], **options)
        return ([hit["peptide"] for hit in answer["results"][0]["hits"]], answer["coverage"]) if status == 200 else ([], {"covered": {}, "missing": {}})

    def at_lab(self, lab, path, body=None, method=None):
        lab = self.layout["labs"][lab]
        return call(lab["deposit_url"] + path, lab["token"], body, method)

    def deposit(self, lab, body, name="run.mgf"):
        """The status, with 201 for any success."""
        status = self.at_lab(lab, f"/v1/deposits?name={name}", body)[0]
        return 201 if status == 200 else status

    def run(self, *arguments):
        return subprocess.run([BINARY, *map(str, arguments), "--mesh", self.folder], capture_output=True, text=True)

    def kill(self, node):
        with suppress(ProcessLookupError):
            os.kill(node["pid"], signal.SIGKILL)

    def restart(self, node):
        self.started.append(subprocess.Popen(node["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        node["pid"] = self.started[-1].pid


@contextmanager
def staged(*flags, folder=None, binary=BINARY):
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(folder or scratch)
        (folder / "mesh.json").unlink(missing_ok=True)
        up = subprocess.Popen([binary, "up", "--dir", folder, *map(str, flags)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        scene, give_up = None, time.monotonic() + 300
        try:
            while not (folder / "mesh.json").exists():
                if up.poll() is not None or time.monotonic() > give_up:
                    raise RuntimeError(f"`up {' '.join(map(str, flags))}` failed")
                time.sleep(0.2)
            time.sleep(0.2)
            yield (scene := Scene(folder))
        finally:
            for process in [*(scene.started if scene else []), up]:
                process.terminate()
                process.wait()


def judge(*checks):
    """Each check returns what fell short, or None. Arguments on the command line pick checks by name."""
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
