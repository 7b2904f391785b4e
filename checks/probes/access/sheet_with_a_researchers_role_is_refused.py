"""operating.md: `add-researchers` takes a sheet with further columns. Sound files that 0.3.0 read rightly give the same entries.

A sheet is refused whole, as if files were joined, if its first column is a position such as `Researcher`, or if any unread column has a value such as
`E-mail`. With `control`, the cells are `Student` and `Phone`."""
import sys

from checks.harness.scene import staged

CONTROL = "control" in sys.argv

SHEETS = [f"Position,Name,Email\n{'Student' if CONTROL else 'Researcher'},ada,ada@hill.example\n",
          f"Name,Email,Preferred contact\nbo,bo@hill.example,{'Phone' if CONTROL else 'E-mail'}\n"]
with staged("--labs", 1) as mesh:
    codes = []
    for nth, sheet in enumerate(SHEETS):
        (file := mesh.folder / f"people{nth}.csv").write_text(sheet)
        done = mesh.run("admin", "add-researchers", file, "--tokens", mesh.folder / f"tokens{nth}.csv")
        print(done.stdout, done.stderr)
        codes.append(done.returncode)
sys.exit(any(codes))
