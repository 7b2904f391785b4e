"""identifying.md: "Give all the files of one experiment together", and of `identified`: "Report these". For a run with few true matches it promises that
"nothing is identified", and that "the command and its report then say what the decoys estimate".

A blank, whose 20,000 spectra are of another world, is given together with an ordinary run. Its chance matches must not be identified, unless a
warning names its file. The ordinary run must keep its identifications, and get no such warning. Labels are known by construction. `control`: the
blank is searched by itself.
"""

from checks.probes.kits.science_kit import CONTROL, THREE_LABS, conclude, generated_world, identify, only, right_and_wrong, table, written

with generated_world(20_000) as (mesh, out, ordinary, foreign):
    rich, blank = written(out / "rich.mgf", ordinary), written(out / "blank.mgf", foreign)
    rows, warnings = [], []
    for number, files in enumerate([[rich], [blank]] if CONTROL else [[rich, blank]]):
        warnings += identify(mesh, out / str(number), *files, *THREE_LABS)["warnings"]
        rows += only("identified", table(out / str(number) / "psms.tsv"))
(kept, _), (right, wrong) = (right_and_wrong([row for row in rows if row["file"] == str(file)]) for file in (rich, blank))
is_named = lambda file: any(file.name in warning for warning in warnings)
print(f"identified in the ordinary run: {kept} rightly; in the blank: {right} rightly and {wrong} wrongly; warnings: {warnings}")
conclude(
    wrong > 1 and not is_named(blank) and f"{wrong} of the blank's {right + wrong} identified matches are wrong, and no warning names it",
    kept < 1300 and f"the ordinary run keeps only {kept} identifications (at least 1300)",
    is_named(rich) and "a warning doubts the ordinary run",
)
