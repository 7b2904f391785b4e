"""The rule for look-ups of many sequences. Every peptide of ours has one form, and no two have one sequence."""
import re
from functools import lru_cache


def bare(peptide):
    return re.sub(r"\[.*?\]", "", peptide)


@lru_cache(1)
def forms(oracle):
    return {bare(peptide): peptide for peptide in oracle.rows_of if peptide}


def counts(h, ask, live):
    results, got = ask["body"]["results"], ask["got"]
    if [result["sequence"] for result in results] != ask["sequences"]:
        yield "EXA-3", "the results are not those of the sequences", got, ""
        return
    # Without a filter, or a correction under way, the two bounds are the same.
    bounds = [live & kept for kept in h.contexts.matching(ask)] if "where" in ask["scope"] else [live]
    for result in results:
        form, rows = forms(h.oracle).get(result["sequence"], result["sequence"]), result["labs"]
        right = [dict(h.oracle.holders(form, kept)) for kept in bounds]
        given = {row["lab"]: row["spectra"] for row in rows if row["spectra"]}
        if any(not right[0].get(lab, 0) <= given.get(lab, 0) <= right[-1].get(lab, 0) for lab in h.labs):
            yield "EXA-8", "a wrong count of a sequence", got, f"{form} with {list(ask['scope'])}: {given}, not {right}"
            return
        if [row["lab"] for row in rows] != sorted(given) or any(row["forms"] != {form: row["spectra"]} for row in rows):
            yield "EXA-8", "wrong rows or forms of a sequence", got, f"{form}: {rows}"
            return
