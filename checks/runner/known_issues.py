"""Writes the known issues, the README's list and the journal's index from bugs.toml and the pages of journal/bugs, and checks them."""

import re
import string
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

ID = r"[A-Z]{1,2}\d+"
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
    "page": "The web page",
    "tests": "Our own tests, documents and releases",
    "size": "Size",
}
INDEX = "journal/bugs/README.md"
INDEX_HEAD = """# The bugs

One page for each bug: how it showed, its cause, the fix, its tests and what it cost. The bugs from A1 to E15 were reproduced at 8bd944f,
and those with an F were found while they were being fixed. Those with a later letter were found from 0.3.0 (124c1e1f) on,
and those with two letters from 0.5.0 (98e6fd32) on. The ids have gaps, and code is often named by its path under `crates/`, less `src/`.
Many causes of open bugs come from reading, so confirm each before you mend it.
[The known issues](../../docs/reference/known-issues.md) say what a user would see of the open ones, and [the probes](../../checks/probes) stage them.
[What no release can cure](../../docs/reference/inherent-limits.md) has the proof of each limit.
`checks/run --write-known-issues` writes this index from the pages' titles.
"""
README_HEADING = "\n## Open bugs that lose data or answer wrongly\n"


class Page(NamedTuple):
    """A page of journal/bugs. It may stand for several ids, and goes by the one in its file's name, as its entry in bugs.toml does."""

    file: str
    ids: list[str]
    title: str

    @property
    def bug(self) -> str:
        return self.file.partition("-")[0]

    @property
    def label(self) -> str:
        return ", ".join(self.ids)


def letters_of(bug: str) -> str:
    return bug.rstrip(string.digits)


def read_page(path: Path) -> Page:
    ids, _, title = path.read_text().partition("\n")[0].partition(": ")
    return Page(path.name, re.findall(ID, ids), title)


def pages_in(root: Path) -> list[Page]:
    pages = [read_page(path) for path in (root / INDEX).parent.glob("*-*.md")]
    # Of two numbers, the shorter is the smaller.
    return sorted(pages, key=lambda page: (letters_of(page.bug), len(page.bug), page.file))


def open_by_harm(bugs: dict[str, Any], pages: list[Page]) -> dict[str, list[Page]]:
    """In the order of bugs.toml."""
    page_of = {page.bug: page for page in pages}
    listed = [bug for bug, entry in bugs.items() if entry.get("open") and bug in page_of]
    return {harm: [page_of[bug] for bug in listed if bugs[bug].get("harm") == harm] for harm in HARMS}


def page_text(bugs: dict[str, Any], pages: list[Page]) -> str:
    text = HEAD
    for harm, listed in open_by_harm(bugs, pages).items():
        if lines := [f"- {bugs[page.bug].get('symptom')} ([{page.label}](../../journal/bugs/{page.file}))\n" for page in listed]:
            text += f"\n## {HARMS[harm]}\n\n{''.join(lines)}"
    return text


def index_text(bugs: dict[str, Any], pages: list[Page]) -> str:
    rows = {"Open": "", "Inherent limits": "", "Fixed": ""}
    for page in pages:
        entry = bugs.get(page.bug, {})
        rows["Open" if entry.get("open") else "Inherent limits" if entry.get("limit") else "Fixed"] += f"| {page.label} | [{page.title}]({page.file}) |\n"
    return INDEX_HEAD + "".join(f"\n## {state}\n\n| Id | What happened |\n|---|---|\n{lines}" for state, lines in rows.items())


def readme_text(bugs: dict[str, Any], pages: list[Page], readme: str) -> str:
    """The list is the README's last section."""
    lines = "".join(f"- {page.title} ([{page.bug}](journal/bugs/{page.file}))\n" for page in open_by_harm(bugs, pages)["data"])
    return f"{readme.partition(README_HEADING)[0]}{README_HEADING}\n{lines or 'We know of none.'}".rstrip() + "\n"


def texts(bugs: dict[str, Any], root: Path) -> dict[str, str]:
    """What each written file must hold."""
    pages = pages_in(root)
    return {PAGE: page_text(bugs, pages), INDEX: index_text(bugs, pages), "README.md": readme_text(bugs, pages, (root / "README.md").read_text())}


def write(bugs: dict[str, Any], root: Path) -> None:
    for file, text in texts(bugs, root).items():
        (root / file).write_text(text)


def disagreements(bugs: dict[str, Any], root: Path) -> Iterator[str]:
    for file, text in texts(bugs, root).items():
        if (root / file).read_text() != text:
            yield f"{file} is out of date, so run checks/run --write-known-issues"
    pages = pages_in(root)
    yield from (f"journal/bugs/{page.file} must begin with '# {page.bug}: TITLE'" for page in pages if page.bug not in page.ids or not page.title)

    limits = (root / LIMITS).read_text()
    for bug, entry in bugs.items():
        if entry.get("limit") and (entry.get("open") or f"/journal/bugs/{bug}-" not in limits):
            yield f"{bug} is a limit in bugs.toml, so it needs a proof in {LIMITS}, and is not open"
        yield from (f"{key} stands inside the table of {bug}" for key in entry.keys() - KEYS)
        if bug != "older" and all(page.bug != bug for page in pages):
            yield f"{bug} has no page in journal/bugs"
        if not entry.get("open") and (entry.get("harm") or entry.get("symptom")):
            yield f"{bug} is not open, so it has no harm and no symptom"
        if entry.get("open") and not (entry.get("symptom") and entry.get("harm") in HARMS):
            yield f"{bug} is open, so it needs a symptom, and a harm out of {', '.join(HARMS)}"
        if entry.get("open") and not any(entry.get(key) for key in ("probes", "tests", "untested")):
            yield f"{bug} is open, and has no probe, no test and no reason for that"
        for test in entry.get("tests", []):
            file, _, name = test.partition(": ")
            if not (name and (root / file).is_file() and name in (root / file).read_text()):
                yield f"{bug} names a test that does not exist: {test}"
