"""The rule for sightings, which are counted from the oracle's list of every hit."""
import re

import numpy as np

from . import data

MONTH = re.compile(r"\d{4}-(0[1-9]|1[0-2])")


def rows(oracle, which, option_name, live):
    """Each lab's row without its date, and the number of its first deposit with a match."""
    place, index, of, scored = oracle.ranking(which, option_name)
    matches = np.flatnonzero(live[place] & (scored[of, 2] >= data.OPTIONS[option_name][0]["min_matched_peaks"]))
    found = {}
    for lab in np.unique(oracle.lab_of[place[matches]]).tolist():
        own = matches[oracle.lab_of[place[matches]] == lab]
        (row, millionths, _), numbers = scored[of[own[0]]].tolist(), oracle.number_of[place[own]].tolist()
        found[oracle.labs[lab]] = ({"lab": oracle.labs[lab], "score": millionths // 10000 / 100, "peptide": oracle.peptide[row], "spectra": len(own),
                                    "deposits": len(set(numbers)), "best": {"deposit": numbers[0], "index": int(index[own[0]])}}, min(numbers))
    return found


def exact(h, ask, live):
    got = ask["got"]
    # The two bounds differ only for a lab at which a context that matters is being corrected.
    bounds = [live & kept for kept in h.contexts.matching(ask)] if "where" in ask["scope"] else [live]
    for which, result in zip(ask["which"], ask["body"]["results"], strict=True):
        given, right = {row["lab"]: dict(row) for row in result["sightings"]}, [rows(h.oracle, which, ask["options"], kept) for kept in bounds]
        if [row["lab"] for row in result["sightings"]] != sorted(given, key=lambda lab: (-given[lab]["score"], lab)):
            yield "EXA-12", "sightings out of order", got, f"query {which}: {result['sightings']}"
        for lab in sorted(given.keys() | right[-1].keys()):
            row, (least, first), (most, _) = given.get(lab), *(each.get(lab, (None, None)) for each in (right[0], right[-1]))
            date = row and row.pop("first_deposited")
            is_between = all((least or {}).get(key, 0) <= (row or {}).get(key, 0) <= (most or {}).get(key, 0) for key in ("spectra", "deposits", "score"))
            if row != most if least == most else not is_between:
                yield "EXA-12", "wrong sightings", got, f"query {which} ({ask['options']}, {list(ask['scope'])}): {row}, not {least} to {most}"
                return
            if row and least == most and (h.dates.setdefault((lab, first), date) != date or date is not None and not MONTH.fullmatch(date)):
                yield "EXA-13", "a deposit's date has changed, or is no month", got, f"{lab}'s {first} is of {date}, and was of {h.dates[lab, first]}"
                return
