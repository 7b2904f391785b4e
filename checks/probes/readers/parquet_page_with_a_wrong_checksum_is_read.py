"""A damaged file gets an error that names the cause.

pyarrow wrote the ions of LVNELTEFAK into a library, unpacked and with `write_page_checksum`. One bit of a fragment's m/z has flipped. With `control` none has.
"""
import struct
import sys
import tempfile
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.spectra import spectrum_of

CONTROL = "control" in sys.argv
data = bytearray((Path(__file__).parents[1] / "kits/with_checksums.parquet").read_bytes())
if not CONTROL:
    data[data.index(struct.pack("<d", spectrum_of("LVNELTEFAK")["mz"][5])) + 6] ^= 1
with tempfile.TemporaryDirectory() as scratch:
    (path := Path(scratch, "library.parquet")).write_bytes(data)
    print((done := run("inspect", path, "--json")).stdout)
sys.exit((done.returncode == 0) != CONTROL)
