"""CTX-6, and context.md: "`Kenya: Kisumu` is clear". A country before a colon is lost if its own region is called Northern, Maryland or Niger.
`lab context --sdrf` then erases the right country, and `--where country=...` misses the deposit. With `control`, towns follow the colon."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need

COUNTRIES = ["Sierra Leone", "Liberia", "Nigeria"]
REGIONS = ["Makeni", "Harper", "Minna"] if "control" in sys.argv else ["Northern", "Maryland", "Niger"]
with staged("--labs", 1) as mesh:
    rows = "".join(f"{country}: {region}\trun{nth}.raw\n" for nth, (country, region) in enumerate(zip(COUNTRIES, REGIONS)))
    (sheet := mesh.folder / "sdrf.tsv").write_text("characteristics[geographic location]\tcomment[data file]\n" + rows)
    for nth, country in enumerate(COUNTRIES):
        (file := mesh.folder / f"run{nth}.mgf").write_text(library([nth]))
        need("it is saved", mesh.run("deposit", file, "--country", country, "--lab", "lab-0000").returncode == 0)
    done = mesh.run("lab", "context", "--sdrf", sheet, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr, found := [row.get("context", {}).get("country") for row in listed(mesh)])
sys.exit(found != COUNTRIES)
