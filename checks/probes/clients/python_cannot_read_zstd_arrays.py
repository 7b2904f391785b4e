"""CLI-8: "The Python package and the web page read files by the same rules". The commands read arrays with zstd, and so must the package."""
import base64, json, re, subprocess, sys, tempfile

from checks.harness.machine import BINARY, ROOT
from checks.harness.verdict import need
from spectramesh.spectra import Spectrum, entries_of


def framed(found):
    """A zstd frame of one block, which is stored as it is."""
    numbers = base64.b64decode(found[0])
    header = b"\x28\xb5\x2f\xfd\x20" + bytes([len(numbers)]) + (len(numbers) << 3 | 1).to_bytes(3, "little")
    return base64.b64encode(header + numbers).decode()


def is_read_by_python(text):
    with tempfile.NamedTemporaryFile("w", suffix=".mzML") as file:
        print(text, file=file, flush=True)
        found = json.loads(subprocess.check_output([BINARY, "inspect", file.name, "--json"]))
        need("the command reads the spectrum", (found["spectra"], found["problems"]) == (1, []))
        [entry] = entries_of(file.name)
    print(entry)
    return isinstance(entry, Spectrum)


plain = (ROOT / "testdata/odd-files/renamed-terms.mzML").read_text()
need("control: the package reads plain arrays", is_read_by_python(plain))
packed = re.sub(r"(?<=<binary>)[^<]+", framed, plain).replace('1000576" name="no', '1003780" name="zstd')
sys.exit(not is_read_by_python(packed))
