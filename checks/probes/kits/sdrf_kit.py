"""Deposits a small library with an SDRF file, and tells what context it got."""
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need


def receipt_with(column: str, rows: list[tuple[str, str]]) -> str:
    """Each row is a value and a data file. The library is named after `a.raw`."""
    with staged("--labs", 1) as mesh:
        lines = [(f"characteristics[{column}]", "comment[data file]"), *rows]
        (sheet := mesh.folder / "sdrf.tsv").write_text("".join(f"{value}\t{run}\n" for value, run in lines), encoding="utf-8")
        (file := mesh.folder / "a.mgf").write_text(library([1]))
        done = mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000", "--json")
        print(done.stdout, done.stderr)
        need("it is saved", done.returncode == 0)
        return str(done.stdout)
