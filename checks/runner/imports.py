"""Finds imports among the checks that lead nowhere. CI runs no timed probe and no audit, so nothing else would."""

import ast
import symtable
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

INSTALLED = {"pyteomics", "cryptography", "numpy", "pandas", "playwright", "pyarrow", "spectramesh", "tqdm"}
"""By .ci/environment."""


@cache
def names_in(module: Path) -> set[str]:
    if module.is_dir():
        return {path.stem for path in module.iterdir()}
    if not (file := module.with_suffix(".py")).exists():
        return set()
    symbols = symtable.symtable(file.read_text(), file.name, "exec").get_symbols()
    return {symbol.get_name() for symbol in symbols if symbol.is_assigned() or symbol.is_imported()}


def lost_names(node: ast.AST, file: Path, package: Path) -> list[str]:
    strangers = [alias.name for alias in node.names] if isinstance(node, ast.Import) else []
    if isinstance(node, ast.ImportFrom):
        module = (file.parents[node.level - 1] if node.level else package.parent).joinpath(*(node.module or "").split("."))
        if module.is_relative_to(package):
            return [f"{module.name}.{alias.name}" for alias in node.names if alias.name not in names_in(module)]
        strangers = [str(node.module)]
    return [name for name in strangers if name.split(".")[0] not in sys.stdlib_module_names | INSTALLED]


def broken_imports(package: Path) -> Iterator[str]:
    for file in sorted(package.rglob("*.py")):
        for node in ast.walk(ast.parse(file.read_text(), file)):
            yield from (f"{file.relative_to(package.parent)} cannot import {name}" for name in lost_names(node, file, package))
