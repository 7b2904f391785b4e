"""formats.md and context.md: a file gives the right entries and the right context, or a message that names the cause.

Runs the cases of testdata/file-cases on a small mesh, and then their twins on another. Names of cases as arguments choose some, and
`control` runs only the twins. The cases that open.txt lists are expected to fail. Those in a folder with a bug's id are run by that bug's own probe.

Each case is a folder with its input files and a `case.json`. Its `arguments` are run in a copy of that folder,
after the deposit in `before`, if there is one. The command must succeed, and meet all that `right` has:

  peptides     for each title in the case's `queries.mgf`, the peptide that a search with the default tolerances
               must find in this case's deposit, or null if it must find nothing there. A list allows any of its values
  spectra      the ids that a `search` must answer, in order
  file_has     for a file that the command writes, the texts that it must contain. Of a list, any one will do
  file_lacks   likewise, the texts that it must not contain
  proteins     the accessions that `lookup --fasta` must answer, in order, each with the sequences that labs hold
  context      for some fields of the deposit's context, the values that are allowed. Null stands for none
  found_where  filters, as `--where` takes them, each of which must find the deposit
  lost_where   filters that must no longer find the deposit of `before`, within 10 s
  researchers  the groups of each researcher that the command adds. It must add nobody else
  or_warning   a pattern. The command may instead succeed with a warning that matches
  or_refusal   a pattern. The command may instead exit with 1, if its error matches. Alone, it demands that.

In a twin, the keys of each case's `twin` replace the case's own. That is the same content in a form that is
read rightly. A twin must meet `right` itself, and not by a warning or a refusal.
"""
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.folders import copy_folder
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.verdict import need

CASES = Path(__file__).resolve().parents[3] / "testdata/file-cases"
WAIT_S = 60


class Mesh:
    def __init__(self, binary, folder):
        self.binary, self.folder = binary, folder

    def run(self, arguments, cwd):
        lab = ["--lab", "lab-0000"] if arguments[0] in ("deposit", "lab") else []
        command = [self.binary, *arguments, *lab, "--mesh", self.folder]
        command += [] if arguments[0] == "admin" else ["--json"]
        environment = {key: value for key, value in os.environ.items() if not key.startswith("SPECTRAMESH_")}
        return subprocess.run(command, cwd=cwd, env=environment, capture_output=True, errors="replace", timeout=WAIT_S)

    def researchers(self, cwd):
        rows = (re.split(r"\s{2,}", line) for line in self.run(["admin", "researchers"], cwd).stdout.splitlines())
        return {row[0]: [] if row[-1] == "no group" else row[-1].split(", ") for row in rows}

    def peptides_in(self, deposit, cwd, queries="queries.mgf", flags=()):
        search = ["search", queries, "--distinct", "spectrum", "-k", "100", "--min-score", "0.99", *flags]
        end = time.monotonic() + WAIT_S
        while time.monotonic() < end:
            done = self.run(search, cwd)
            if done.returncode == 0 and (answer := last_json(done))["coverage"]["covered"].get("lab-0000", 0) >= deposit:
                return {result["id"]: next((hit["peptide"] for hit in result["hits"] if hit["deposit"] == deposit), None)
                        for result in answer["results"]}
            time.sleep(0.2)
        raise TimeoutError("no search covered the deposit")


def last_json(done):
    return json.loads(done.stdout.splitlines()[-1])


def allowed(value):
    return value if isinstance(value, list) else [value]


def fault_of(mesh, folder, is_twin):
    """What went wrong, or None."""
    case = json.loads((folder / "case.json").read_text(encoding="utf-8"))
    if is_twin:
        case |= case["twin"]
        case["right"] = {key: value for key, value in case["right"].items() if not key.startswith("or_")}
    if "before" in case:
        done = mesh.run(case["before"], folder)
        if done.returncode != 0:
            return f"the deposit before it failed: {done.stderr.strip()}"
        earlier_deposit = last_json(done)["deposit"]
        mesh.peptides_in(earlier_deposit, folder, case["before"][1])
    earlier = mesh.researchers(folder) if "researchers" in case["right"] else {}
    right, done = case["right"], mesh.run(case["arguments"], folder)
    if done.returncode != 0:
        is_allowed = done.returncode == 1 and "or_refusal" in right and re.search(right["or_refusal"], done.stderr)
        return None if is_allowed else f"exit {done.returncode}: {' '.join(done.stderr.split())[:300]}"
    if set(right) == {"or_refusal"}:
        return "it was not refused"
    warnings = [line for line in (done.stdout + done.stderr).splitlines() if line.strip().startswith("warning")]
    if "or_warning" in right and any(re.search(right["or_warning"], line) for line in warnings):
        return None
    if "peptides" in right:
        found = mesh.peptides_in(last_json(done)["deposit"], folder)
        if wrong := [f"{title} gave {found.get(title) or 'nothing'}, not {allowed(peptide)[0] or 'nothing'}"
                     for title, peptide in right["peptides"].items()
                     if title not in found or found[title] not in allowed(peptide)]:
            return "; ".join(wrong)
    if "spectra" in right and (ids := [result["id"] for result in last_json(done)["results"]]) != right["spectra"]:
        return f"it answered {ids}"
    for name, texts in right.get("file_has", {}).items():
        written = (folder / name).read_text(encoding="utf-8") if (folder / name).exists() else ""
        if absent := [repr(allowed(text)[0]) for text in texts if not any(it in written for it in allowed(text))]:
            return f"{name} lacks {', '.join(absent)}"
    for name, texts in right.get("file_lacks", {}).items():
        if present := [text for text in texts if text in (folder / name).read_text(encoding="utf-8")]:
            return f"{name} has {', '.join(present)}"
    if "proteins" in right:
        found = {it["accession"]: [each["sequence"] for each in it["peptides"]] for it in last_json(done)["proteins"]}
        if found != right["proteins"]:
            return f"it answered {found}"
    for field, values in right.get("context", {}).items():
        if (value := last_json(done).get("context", {}).get(field)) not in allowed(values):
            return f"its {field} is {value or 'missing'}, not {allowed(values)[0] or 'missing'}"
    for condition in right.get("found_where", []):
        if not any(mesh.peptides_in(last_json(done)["deposit"], folder, flags=["--where", condition]).values()):
            return f"--where {condition} does not find it; its context is {last_json(done).get('context')}"
    for condition in right.get("lost_where", []):
        end = time.monotonic() + 10
        while any(mesh.peptides_in(earlier_deposit, folder, flags=["--where", condition]).values()):
            if time.monotonic() > end:
                return f"--where {condition} still finds it"
            time.sleep(0.5)
    if "researchers" in right:
        added = {name: groups for name, groups in mesh.researchers(folder).items() if name not in earlier}
        if added != right["researchers"]:
            return f"it added {added}"
    return None


def failures(folders, is_twin):
    still_open = set() if is_twin else {line.split()[1] for line in (CASES / "open.txt").read_text().splitlines() if not line.startswith("#")}
    failed = 0
    with tempfile.TemporaryDirectory() as scratch, staged("--labs", 1) as scene:
        for folder in folders:
            try:
                fault = fault_of(Mesh(os.path.abspath(BINARY), scene.folder), copy_folder(folder, Path(scratch) / folder.name), is_twin)
            except (TimeoutError, subprocess.TimeoutExpired) as error:
                fault = str(error)
            verdicts = ["passes, though open", "fails as expected"] if folder.name in still_open else ["passes", "FAILS"]
            failed += fault is not None and folder.name not in still_open
            print(f"{'the twin of ' * is_twin}{folder.name} {verdicts[fault is not None]}{f': {fault}' if fault else ''}", flush=True)
    return failed


def cases_in(folder, names=()):
    chosen = [file.parent for file in sorted(folder.glob("*/case.json")) if not names or file.parent.name in names]
    need("there are such cases", chosen)
    return chosen


if __name__ == "__main__":
    chosen = cases_in(CASES, set(sys.argv[1:]) - {"control"})
    sys.exit(sum(failures(chosen, is_twin) for is_twin in ([True] if "control" in sys.argv else [False, True])) > 0)
