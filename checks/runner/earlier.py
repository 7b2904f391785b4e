"""Builds the binaries of earlier commits, once each, for the probes of upgrades."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from .catalogue import ROOT


def binaries(commits: set[str], folder: Path) -> dict[str, Path]:
    """Leaves out a commit that cannot be built, as in a clone without history. Its probes then fail for want of it."""
    paths = {commit: folder / f"spectramesh-{commit}" for commit in sorted(commits)}
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        for commit, path in paths.items():
            if not path.exists():
                print(f"Building {commit}, for the probes of upgrades.", flush=True)
                try:
                    shutil.move(build(commit, Path(scratch)), path)
                except subprocess.CalledProcessError as error:
                    print(f"{commit} could not be built: {error}", flush=True)
    return {commit: path for commit, path in paths.items() if path.exists()}


def build(commit: str, scratch: Path) -> Path:
    (source := scratch / commit).mkdir()
    archive = subprocess.run(["git", "archive", commit], cwd=ROOT, stdout=subprocess.PIPE, check=True).stdout
    # With today's dates, or Cargo would take the crates that it built for another commit to be newer.
    subprocess.run(["tar", "--extract", "--touch"], cwd=source, input=archive, check=True)
    command = ["cargo", "build", "--quiet", "--profile", "quick", "--locked", "--package", "spectramesh", "--target-dir", str(scratch / "target")]
    subprocess.run(command, cwd=source, check=True)
    return scratch / "target/quick/spectramesh"
