"""Builds today's source with the made-up level of example.py, as target/PROFILE/spectramesh-next, for `python3 -m checks.promises --upgrade`.

The copy has a version of its own. So it shares the compiled dependencies with the ordinary build, and overwrites nothing of it.
"""
import argparse
import os
import re
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True

from . import edits  # noqa: E402
from .example import EDITS  # noqa: E402

ROOT = Path(__file__).resolve().parents[2]
PARTS = ["Cargo.toml", "Cargo.lock", "LICENSE", "NOTICE", "crates", "web", "deploy", "fuzz", "python"]


def edited_source():
    """The bytes of each file, by its path."""
    listed = subprocess.run(["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", *PARTS], cwd=ROOT, check=True, stdout=subprocess.PIPE)
    files = {path: (ROOT / path).read_bytes() for path in listed.stdout.decode().split("\0") if (ROOT / path).is_file()}
    texts = {path: content.decode() for path, content in files.items() if path.endswith((".rs", "Cargo.toml"))}
    level = int(re.search(r"const SPOKEN[^;]*newest: (\d+)", texts["crates/net/src/versions.rs"])[1])
    form = int(re.search(r"const VERSION: u32 = (\d+)", texts["crates/directory/src/storage/file.rs"])[1])
    numbers = {"THIS_LEVEL": level, "NEXT_LEVEL": level + 1, "THIS_FORMAT": form, "NEXT_FORMAT": form + 1}
    lost = []
    for edit in EDITS:
        try:
            edits.apply(edit, texts, lambda text: re.sub("|".join(numbers), lambda name: str(numbers[name[0]]), text))
        except LookupError as error:
            lost.append(str(error))
    if lost:
        sys.exit("\n  ".join(["These edits of checks/next_level/example.py have lost their landmarks. Make them follow your change:", *lost]))
    texts["Cargo.toml"] = re.sub(r'(?m)^version = "(.*)"', r'version = "\1+next"', texts["Cargo.toml"], count=1)
    texts["crates/cli/Cargo.toml"] += '\n[[bin]]\nname = "spectramesh-next"\npath = "src/main.rs"\n'
    return files | {path: text.encode() for path, text in texts.items()}


def write(files, folder):
    """Touches only what differs, so that a second build is short."""
    for path in folder.glob("**/*.rs"):
        if str(path.relative_to(folder)) not in files:
            path.unlink()
    for name, content in files.items():
        if not (path := folder / name).exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only see that every edit still finds its place")
    parser.add_argument("--profile", default="release")
    options, files = parser.parse_args(), edited_source()
    if options.check:
        return 0
    target = (ROOT / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
    write(files, target / "next-level")
    # Our own crates compile several times sooner so, and are fast enough for the check.
    ours = [re.search(rb'name = "(.*)"', content)[1].decode() for path, content in files.items() if re.fullmatch(r"crates/\w+/Cargo.toml", path)]
    light = [f"--config=profile.{options.profile}.package.{name}.opt-level=1" for name in ours]
    command = ["cargo", "build", "--quiet", "--profile", options.profile, "--package", "spectramesh", "--target-dir", target, *light]
    return subprocess.run(command, cwd=target / "next-level").returncode


sys.exit(main())
