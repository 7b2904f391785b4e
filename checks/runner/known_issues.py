"""Holds the README's known issues, bugs.toml and journal/bugs together."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ID = r"[A-Z]\d+"
KEYS = {"open", "limit", "probes", "mended", "tests", "untested"}
LIMITS = "docs/reference/inherent-limits.md"

Pages = dict[str, list[str]]
"""The ids that each page of journal/bugs stands for."""


def pages_in_readme(readme: str) -> Pages:
    section = readme.partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return {page: re.findall(ID, ids) for ids, page in re.findall(r"\[([^\]]*)\]\(journal/bugs/([\w-]+\.md)\)", section)}


def open_pages_in_index(index: str) -> Pages:
    rows = re.findall(rf"(?m)^\| ({ID}[^|]*) \| .*\]\((\S+)\) \|$", index.partition("\n## Open\n")[2].partition("\n## ")[0])
    return {page: re.findall(ID, ids) for ids, page in rows}


def disagreements(bugs: dict[str, Any], root: Path) -> Iterator[str]:
    """A family goes by its first id, in bugs.toml and in the name of its page."""
    listed = pages_in_readme((root / "README.md").read_text())
    indexed = open_pages_in_index((root / "journal/bugs/README.md").read_text())
    yield from (f"{page} is among the README's known issues, and not open in journal/bugs/README.md" for page in sorted(listed.keys() - indexed.keys()))
    for page, ids in indexed.items():
        if listed.get(page) != ids:
            yield f"the README's known issues lack [{', '.join(ids)}](journal/bugs/{page})"
        if not bugs.get(ids[0], {}).get("open"):
            yield f"{ids[0]} is open in journal/bugs/README.md, and not in bugs.toml"

    limits = (root / LIMITS).read_text()
    for bug, entry in bugs.items():
        if entry.get("limit") and (entry.get("open") or f"/journal/bugs/{bug}-" not in limits):
            yield f"{bug} is a limit in bugs.toml, so it needs a proof in {LIMITS}, and is not open"
        yield from (f"{key} stands inside the table of {bug}" for key in entry.keys() - KEYS)
        if bug != "older" and not any(root.glob(f"journal/bugs/{bug}-*.md")):
            yield f"{bug} has no page in journal/bugs"
        if entry.get("open") and all(ids[0] != bug for ids in indexed.values()):
            yield f"{bug} is open in bugs.toml, and not in journal/bugs/README.md"
        if entry.get("open") and not any(entry.get(key) for key in ("probes", "tests", "untested")):
            yield f"{bug} is open, and has no probe, no test and no reason for that"
        for test in entry.get("tests", []):
            file, _, name = test.partition(": ")
            if not (name and (root / file).is_file() and name in (root / file).read_text()):
                yield f"{bug} names a test that does not exist: {test}"
