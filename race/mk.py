#!/usr/bin/env python3
"""mk.py NAME BASE [FILE OLD NEW]...: a copy of a variant, with some texts replaced."""
import pathlib, shutil, sys
name, base, *edits = sys.argv[1:]
home = pathlib.Path(__file__).parent / "variants"
shutil.rmtree(home / name, ignore_errors=True)
shutil.copytree(home / "../../crates/index/src" if base == "new" else home / base / "src", home / name / "src", copy_function=shutil.copy)
shutil.copy(home / "../FORMAT" if base == "new" else home / base / "FORMAT", home / name / "FORMAT")
for file, old, new in zip(*[iter(edits)] * 3):
    [path] = (home / name / "src").rglob(file)
    assert old in path.read_text(), (file, old)
    path.write_text(path.read_text().replace(old, new))
