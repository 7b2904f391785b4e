"""Finds imports among the checks that lead nowhere. CI runs no timed probe and no audit, so nothing else would."""

import ast
import symtable
from collections.abc import Iterator
from functools import cache
from pathlib import Path


@cache
def names_in(module: Path) -> set[str]:
    if module.is_dir():
        return {path.stem for path in module.iterdir()}
    if not (file := module.with_suffix(".py")).exists():
        return set()
    symbols = symtable.symtable(file.read_text(), file.name, "exec").get_symbols()
    return {symbol.get_name() for symbol in symbols if symbol.is_assigned() or symbol.is_imported()}


def broken_imports(package: Path) -> Iterator[str]:
    for file in sorted(package.rglob("*.py")):
        for node in ast.walk(ast.parse(file.read_text(), file)):
            if not isinstance(node, ast.ImportFrom):
                continue
            module = (file.parents[node.level - 1] if node.level else package.parent).joinpath(*(node.module or "").split("."))
            if module.is_relative_to(package):
                lost = [alias.name for alias in node.names if alias.name not in names_in(module)]
                yield from (f"{file.relative_to(package.parent)}: {module.relative_to(package.parent)} has no {name}" for name in lost)
