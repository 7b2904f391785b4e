"""Copying the folder of a node that may be running."""

import contextlib
import shutil
from pathlib import Path
from typing import Any


def copy_folder(source: Path | str, target: Path | str, **options: Any) -> Path | str:
    """As `shutil.copytree`. A draft that the node renames meanwhile is left out, as by any backup."""

    def copy(file: str, to: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            shutil.copy2(file, to)

    return shutil.copytree(source, target, **{"copy_function": copy, **options})
