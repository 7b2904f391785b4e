"""The tables of `spectramesh identify`, and pooling the results of separate runs."""

from __future__ import annotations

import contextlib
import json
import os
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from . import _native
from .tables import frame_of

if TYPE_CHECKING:
    import pandas

FilePath = str | os.PathLike[str]
_FLAGS = re.compile(r"(?<![\w/-])--(as-of|after|where|fdr|fasta|background|fragment-da|look-up-proteins|min-matched-peaks|precursor-ppm)\b")


def for_python(text: str) -> str:
    """Where the command's own words name a flag, these name the argument."""
    return _FLAGS.sub(lambda flag: f"`{flag[1].replace('-', '_')}`", text)


@contextlib.contextmanager
def errors_for_python() -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:
        error.args = tuple(for_python(it) if isinstance(it, str) else it for it in error.args)
        raise


@dataclass(frozen=True, repr=False)
class Study:
    """What the command makes of some files together. Each table has the columns of the file of its name."""

    #: As in `summary.json`.
    summary: Mapping[str, Any]
    _tables: Mapping[str, Sequence[Any]]

    @property
    def warnings(self) -> list[str]:
        """Those of the command, such as that the groups are too few for an error rate."""
        return [for_python(it) for it in self.summary["warnings"]]

    @property
    def peptides(self) -> pandas.DataFrame:
        return self._table("peptides")

    @property
    def proteins(self) -> pandas.DataFrame:
        return self._table_of_proteins("proteins")

    @property
    def samples(self) -> pandas.DataFrame:
        """A row for each file and protein group, with its `state` and its `protein_q_value`."""
        return self._table_of_proteins("samples")

    def __repr__(self) -> str:
        return f"<Study of {len(self.summary['files'])} files, {self.summary['identified_spectra']} spectra identified, {self.summary['status']}>"

    def _table_of_proteins(self, name: str) -> pandas.DataFrame:
        if self.summary["settings"]["fasta"] is None:
            raise ValueError(f"the table of {name} needs `fasta`")
        return self._table(name)

    def _table(self, name: str) -> pandas.DataFrame:
        frame = frame_of({column: (kind, cells) for column, kind, cells in self._tables[name]})
        frame.attrs["coverage"] = self.summary["coverage"]
        return frame


class MergedStudy(Study):
    @property
    def psms(self) -> pandas.DataFrame:
        return self._table("psms")

    @property
    def variants(self) -> pandas.DataFrame:
        return self._table("variants")


def proteins_of(fasta: FilePath | None, background: FilePath | None) -> tuple[FilePath | None, FilePath | None]:
    if fasta is None and background is not None:
        raise ValueError("`background` works only with `fasta`")
    return fasta, background


def output_of(folder: FilePath | None, parquet: bool) -> tuple[FilePath, bool] | None:
    if folder is None and parquet:
        raise ValueError("`parquet` works only with `output`")
    return None if folder is None else (folder, parquet)


def check_fdr(fdr: float | None) -> None:
    if fdr is not None and not 0 < fdr < 1:
        raise ValueError("fdr must lie between 0 and 1; 0.01 is 1%")


def merge(
    folders: Iterable[FilePath],
    *,
    fdr: float | None = None,
    fasta: FilePath | None = None,
    background: FilePath | None = None,
    output: FilePath | None = None,
    parquet: bool = False,
) -> MergedStudy:
    """Pools the results of separate runs, as `spectramesh identify --merge` does. No lab is asked.

    Each folder is one that the command or `Client.identify(output=...)` has written. What you leave out
    is taken from the runs. Look at `warnings`, which name any difference in their coverage.
    """
    check_fdr(fdr)
    listed = [folders] if isinstance(folders, (str, os.PathLike)) else list(folders)
    if output is not None and os.path.exists(output) and any(os.path.samefile(it, output) for it in listed):
        raise ValueError(f"{output} is one of the folders to merge; give `output` another")
    with errors_for_python():
        return MergedStudy(*json.loads(_native.merge(listed, fdr, proteins_of(fasta, background), output_of(output, parquet))))
