"""formats.md: malformed XML is refused, and a damaged entry is a problem. A crash or an unfinished parallel download leaves a file with whole disk blocks of
zero bytes. Where such a hole begins in text that a reader does not parse (an MS1 scan's array, a comment, a table's cell), the spectra under it vanish: `inspect`
says whole with no problem, `search` says complete, and `deposit` saves the rest, with one entry's peptide on another entry's peaks."""
import gzip, json, subprocess, sys, tempfile
from pathlib import Path

from checks.harness.machine import BINARY, real_data
from checks.harness.verdict import need

FILES = ["queries/ltqft_small.mzML.gz", "queries/yeast_hcd.mzML", "libraries/prosit.msp", "libraries/casanovo_seq.mgf",
         "identifications/yeast_hcd.comet.pep.xml", "identifications/yeast_hcd.comet.txt"]
BLOCK = 4096


def inspect(data):
    """The count of entries, or None if anything is said against the file."""
    with tempfile.NamedTemporaryFile() as file:
        file.write(data)
        file.flush()
        done = subprocess.run([BINARY, "inspect", file.name, "--json"], capture_output=True, text=True)
    found = json.loads(done.stdout.splitlines()[-1])
    # One of these files has a profile spectrum, and a warning of that shows no hole.
    warnings = [it for it in found.get("warnings", []) if "profile scans" not in it]
    return None if done.returncode or found["problems"] or warnings else found["spectra"] or found["matches"]


silent = 0
for name in FILES:
    data = (real_data() / name).read_bytes()
    data = gzip.decompress(data) if name.endswith(".gz") else data
    need(f"control: {name} is sound", whole := inspect(data))
    hole = max(1, len(data) // 8 // BLOCK) * BLOCK
    starts = range(BLOCK, len(data) - hole, BLOCK)
    starts = starts[::max(1, len(starts) // 60)]
    counts = [inspect(data[:start] + bytes(hole) + data[start + hole:]) for start in starts]
    short = [count for count in counts if count is not None and count < whole]
    print(f"{name}: {len(short)} of {len(starts)} holes lose entries without a word" + (f"; as few as {min(short)} of {whole} are left" if short else ""))
    silent += len(short)
sys.exit(bool(silent))
