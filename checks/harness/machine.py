"""What the checks take from the machine that they run on: the binary, real spectra and a C compiler."""

import os
import subprocess
import sys
from pathlib import Path

from .verdict import need

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.path.abspath(os.environ.get("SPECTRAMESH", ROOT / "target/release/spectramesh"))
CONTROL = bool(os.environ.get("CONTROL"))
"""Some probes then play their scene without its fault."""
NO_REAL_DATA = 77
"""The exit status of a probe that needs them."""


def real_data() -> Path:
    if not (folder := os.environ.get("SPECTRAMESH_DATA")):
        print("set SPECTRAMESH_DATA to the folder of real spectra")
        sys.exit(NO_REAL_DATA)
    return Path(folder)


def compile_library(library: Path, source: str, *flags: str) -> Path:
    """For LD_PRELOAD."""
    done = subprocess.run(["cc", *flags, "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=source, text=True)
    need("a library compiles", done.returncode == 0)
    return library


def compile_shim(folder: Path, name: str, *flags: str) -> Path:
    """One of those in shims/."""
    return compile_library(folder / f"{name}.so", (Path(__file__).with_name("shims") / f"{name}.c").read_text(), *flags)
