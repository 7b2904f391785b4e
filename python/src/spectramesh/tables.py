"""Tables whose columns have the same types whatever they hold, so that saved ones can be read together."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal

if TYPE_CHECKING:
    import pandas

#: `whole` has no gaps, and `optional` is a whole number that may be absent.
Kind = Literal["text", "whole", "optional", "number", "flag"]
#: Name to kind and cells.
Columns = Mapping[str, tuple[Kind, Sequence[Any]]]


def kinds(**names: str) -> dict[str, Any]:
    """Each column's kind, from the names of each kind's columns."""
    return {name: kind for kind, listed in names.items() for name in listed.split()}


def frame_of(columns: Columns) -> pandas.DataFrame:
    import pandas

    return pandas.DataFrame({name: pandas.array(cells, dtype=dtype_of(kind)) for name, (kind, cells) in columns.items()}, copy=False)


def frame_of_rows(names: Sequence[str], kind_of: Mapping[str, Kind], rows: Sequence[Sequence[Any]]) -> pandas.DataFrame:
    """A column that `kind_of` lacks is one of texts."""
    return frame_of({name: (kind_of.get(name, "text"), [row[place] for row in rows]) for place, name in enumerate(names)})


def dtype_of(kind: Kind) -> Any:
    import pandas

    if kind == "text":
        try:
            return pandas.StringDtype(na_value=math.nan)
        except TypeError:  # Before pandas 2.3.
            return "string"
    return {"whole": "int64", "optional": "Int64", "number": "float64", "flag": "bool"}[kind]
