#!/usr/bin/env python3
"""Writes docs/reference/commands.md from the binary's own help.

    scripts/describe_commands.py target/debug/spectramesh [--check]
"""

import argparse
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

PAGE = Path(__file__).resolve().parents[1] / "docs/reference/commands.md"
HEAD = """# The commands

This is what `spectramesh help COMMAND` prints, and `scripts/describe_commands.py` writes it from that.
[The API's reference](api.md#commands) has the fields that `--json` gives.
"""


def prose(text: str) -> str:
    """On one line, with nothing outside backticks that Markdown would take for markup."""
    parts = " ".join(text.split()).split("`")
    return "`".join(part if at % 2 else re.sub(r"([<*\[])", r"\\\1", part) for at, part in enumerate(parts)).replace("|", r"\|")


def table_of(title: str, listing: str) -> str:
    entries = (re.split(r"\n|  ", entry.strip() + "\n", maxsplit=1) for entry in re.split(r"\n(?= {2,6}[-<\[])", listing) if entry.strip())
    rows = [f"| `{prose('`' + flag)[1:]}` | {prose(meaning)} |\n" for flag, meaning in entries if flag != "-h, --help"]
    return f"| {title} | |\n|---|---|\n{''.join(rows)}" if rows else ""


def link_to(command: str) -> str:
    return f"[`{command}`](#{command.replace(' ', '-')})"


def describe(binary: Path, words: list[str], shown: dict[str, str]) -> Iterator[str]:
    """The paragraphs for a command, and for those below it. `shown` has the command that first had each table."""
    text = subprocess.run([binary, *words, "--help"], capture_output=True, text=True, check=True, env={}).stdout
    about, rest = text.split("\nUsage: ", 1)
    usage, *sections = re.split(r"\n\n(?=\S)", rest)
    name, below = " ".join(words), []
    if words:
        yield f"## `{name}`\n\n```\n{usage.replace(binary.name, 'spectramesh').replace(' ' * 7, '')}\n```\n\n{prose(about).rstrip('.')}.\n"
    for section in sections:
        title, _, listing = section.partition(":\n")
        if title == "Commands":
            below = [each for each in re.findall(r"(?m)^  (\S+) +(.*)", listing) if each[0] != "help"]
            yield "| Command | |\n|---|---|\n" + "".join(f"| {link_to(' '.join([*words, word]))} | {prose(what)} |\n" for word, what in below)
        elif not re.match(r" +[-<\[]", listing):
            yield f"```\n{section.strip()}\n```\n"
        elif table := table_of(title, listing):
            first = shown.setdefault(table, name)
            yield table if first == name or table.count("\n") <= 3 else f"{title}: as for {link_to(first)}.\n"
    for word, _ in below:
        yield from describe(binary, [*words, word], shown)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--check", action="store_true", help="write nothing, and fail if the page is out of date")
    options = parser.parse_args()
    page = "\n".join([HEAD, *describe(options.binary.absolute(), [], {})])
    if not options.check:
        PAGE.write_text(page)
    elif PAGE.read_text() != page:
        sys.exit(f"{PAGE.name} is out of date: run scripts/describe_commands.py {options.binary}")


if __name__ == "__main__":
    main()
