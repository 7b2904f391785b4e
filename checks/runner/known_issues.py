"""Writes the page of known issues from bugs.toml, and holds both together with journal/bugs and the README."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ID = r"[A-Z]\d+"
KEYS = {"open", "harm", "symptom", "limit", "probes", "mended", "tests", "untested"}
LIMITS = "docs/reference/inherent-limits.md"
PAGE = "docs/reference/known-issues.md"
HEAD = """# Known issues

These bugs are open, and the worst come first. Each link leads to the cause, the test, and what we have tried.
[What no release can cure](inherent-limits.md) has a page of its own.
`checks/run --write-known-issues` writes this one from [bugs.toml](../../checks/probes/bugs.toml).
"""
HARMS = {
    "data": "Lost data and wrong answers",
    "rights": "Rights and privacy",
    "files": "Identifications, files and filters",
    "outage": "A part of the mesh stops",
    "lateness": "Late or cut answers",
    "refusals": "Needless refusals and missing labs",
    "operating": "Running a lab or a mesh",
    "tests": "Our own tests and releases",
    "size": "Size",
}

Pages = dict[str, list[str]]
"""The ids that each page of journal/bugs stands for. A family goes by its first, in bugs.toml and in the name of its page."""


def open_pages(root: Path) -> Pages:
    index = (root / "journal/bugs/README.md").read_text()
    rows = re.findall(rf"(?m)^\| ({ID}[^|]*) \| .*\]\((\S+)\) \|$", index.partition("\n## Open\n")[2].partition("\n## ")[0])
    return {page: re.findall(ID, ids) for ids, page in rows}


def page_text(bugs: dict[str, Any], root: Path) -> str:
    families = [(bugs.get(ids[0], {}), f"[{', '.join(ids)}](../../journal/bugs/{page})") for page, ids in open_pages(root).items()]
    text = HEAD
    for harm, title in HARMS.items():
        if lines := [f"- {entry.get('symptom')} ({link})\n" for entry, link in families if entry.get("harm") == harm]:
            text += f"\n## {title}\n\n{''.join(lines)}"
    return text


def write_page(bugs: dict[str, Any], root: Path) -> None:
    (root / PAGE).write_text(page_text(bugs, root))


def disagreements(bugs: dict[str, Any], root: Path) -> Iterator[str]:
    if (root / PAGE).read_text() != page_text(bugs, root):
        yield f"{PAGE} is out of date, so run checks/run --write-known-issues"
    indexed, readme = open_pages(root), (root / "README.md").read_text()
    grave = {page for page, ids in indexed.items() if bugs.get(ids[0], {}).get("harm") == "data"}
    in_readme = set(re.findall(r"\]\(journal/bugs/([\w-]+\.md)\)", readme))
    yield from (f"{page} can lose data or give a wrong answer, and the README does not link to it" for page in sorted(grave - in_readme))
    yield from (f"the README links to {page}, which is not open in journal/bugs/README.md" for page in sorted(in_readme - indexed.keys()))
    for ids in indexed.values():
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
        if entry.get("open") and not (entry.get("symptom") and entry.get("harm") in HARMS):
            yield f"{bug} is open, so it needs a symptom, and a harm out of {', '.join(HARMS)}"
        if entry.get("open") and not any(entry.get(key) for key in ("probes", "tests", "untested")):
            yield f"{bug} is open, and has no probe, no test and no reason for that"
        for test in entry.get("tests", []):
            file, _, name = test.partition(": ")
            if not (name and (root / file).is_file() and name in (root / file).read_text()):
                yield f"{bug} names a test that does not exist: {test}"
