"""CTX-6, and context.md: "Where sets share channels, the tag in `modification parameters` decides."
A sheet that lists the tag TMT2plex, iodoTMT6plex or TMT10plex gives its run the label TMT6plex, with no warning. With `control`, the tag is TMTpro."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed

TAGS = [("TMTpro", 2016)] if "control" in sys.argv else [("TMT2plex", 738), ("iodoTMT6plex", 1342), ("TMT10plex", 737)]
with staged("--labs", 1) as mesh:
    wrong = []
    for number, (tag, accession) in enumerate(TAGS):
        rows = "".join(f"{it}\tNT={tag};AC=UNIMOD:{accession}\trun{number}.raw\n" for it in ("TMT126", "TMT131" if tag == "TMT10plex" else "TMT127"))
        (sheet := mesh.folder / "sdrf.tsv").write_text("comment[label]\tcomment[modification parameters]\tcomment[data file]\n" + rows)
        (file := mesh.folder / f"run{number}.mgf").write_text(library([number]))
        done = mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000")
        print(tag, "gives", label := done.returncode == 0 and listed(mesh)[-1]["context"].get("label"), done.stderr)
        wrong.append(label == "TMT6plex")
sys.exit(any(wrong))
