"""What the checks take from the machine that they run on: the binary, real spectra and a C compiler."""

import os
import subprocess
from pathlib import Path

from .verdict import need, unstaged

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.path.abspath(os.environ.get("SPECTRAMESH", ROOT / "target/release/spectramesh"))
CONTROL = bool(os.environ.get("CONTROL"))
"""Some probes then play their scene without its fault."""


def real_data() -> Path:
    return Path(os.environ.get("SPECTRAMESH_DATA") or unstaged("set SPECTRAMESH_DATA to the folder of real spectra"))


def compile_library(library: Path, source: str, *flags: str) -> Path:
    """For LD_PRELOAD."""
    done = subprocess.run(["cc", *flags, "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=source, text=True)
    need("a library compiles", done.returncode == 0)
    return library


def compile_shim(folder: Path, name: str, *flags: str) -> Path:
    """One of those in shims/."""
    return compile_library(folder / f"{name}.so", (Path(__file__).with_name("shims") / f"{name}.c").read_text(), *flags)
