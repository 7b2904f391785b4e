""".github/workflows/ci.yml makes a release of each tag. scripts/build-wheels now puts the command beside the wheel, so the artifact `wheels` has a file
`spectramesh`. The job then unzips another of that name without `-o`. unzip(1) asks whether to replace it, finds no terminal, and exits with 1, so no tag is
released.

This runs the job's own `run` steps as GitHub does, in a folder with what the artifact holds, and with a stand-in for `gh`. The control's artifact has only
the wheel."""
import fnmatch
import os
import re
import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

from checks.harness.machine import ROOT
from checks.harness.verdict import need

need("unzip is installed", shutil.which("unzip"))
test, _, release = (ROOT / ".github/workflows/ci.yml").read_text().partition("\n  release:\n")
uploaded, steps = re.search(r"name: wheels\n +path: (.*)", test)[1], re.findall(r"(?m)^ +(?:- )?run: (.*)", release)
need("each step is one line", steps and not any(text[0] in "|>" for text in [uploaded, *steps]))
is_built_there = re.search(r'^(cp|install|mv) .*spectramesh"? "\$target/wheels', (ROOT / "scripts/build-wheels").read_text(), re.MULTILINE)
is_uploaded = any(path.rstrip("/") == "target/wheels" or fnmatch.fnmatch("target/wheels/spectramesh", path) for path in uploaded.split())

with tempfile.TemporaryDirectory() as scratch:
    (work := Path(scratch, "work")).mkdir()
    with zipfile.ZipFile(work / "spectramesh-0.3.0-cp310-abi3-manylinux_2_34_x86_64.whl", "w") as wheel:
        wheel.writestr("spectramesh-0.3.0.data/scripts/spectramesh", "the command")
    if is_built_there and is_uploaded and "control" not in sys.argv:
        (work / "spectramesh").write_text("the command")
    (gh := Path(scratch, "gh")).write_text(f'#!/bin/sh\nfor it; do [ -f "$it" ] && cp "$it" {scratch}/released; done; true\n')
    gh.chmod(0o755)
    (released := Path(scratch, "released")).mkdir()
    for step in steps:
        done = subprocess.run(["bash", "-e", "-c", step], cwd=work, stdin=subprocess.DEVNULL, env={"PATH": f"{scratch}:{os.environ['PATH']}"})
        print(f"\n{step}\nexits with {done.returncode}")
        if done.returncode:
            sys.exit(1)
    print("released:", files := sorted(released.iterdir()))
    sys.exit(not (any(it.suffix == ".whl" for it in files) and any(it.read_bytes() == b"the command" for it in files)))
