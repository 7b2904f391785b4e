"""archives.md: "`--once` stops when every file has been dealt with, and exits with 1 if any has failed or is held."

Beside a sound run with its table, a folder has a run that is not deposited, because
- `cut_table`: its table was cut off in a copy, which `deposit` refuses with exit 1;
- `cut_run`: its gzip file was cut within its first block;
- `held_run`: with `--prefiltered` it has two tables that disagree, for which the watcher says "its run is held".
Each must end with 1, and with the sound run deposited. With `control` the files are sound, and each must end with 0 and two deposits."""
import gzip
import sys

from checks.harness.scene import staged
from checks.harness.users import listed
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

CONTROL = "control" in sys.argv


def as_mzxml(path, scans):
    import base64
    import struct
    from checks.harness.spectra import peptide_number, spectrum_of
    def scan(number):
        it = spectrum_of(peptide_number(number))
        peaks = base64.b64encode(b"".join(struct.pack(">ff", *peak) for peak in zip(it["mz"], it["intensity"]))).decode()
        return (f'<scan num="{number}" msLevel="2" peaksCount="{len(it["mz"])}"><precursorMz precursorCharge="2">{it["precursor_mz"]}</precursorMz>'
                f'<peaks precision="32" byteOrder="network" pairOrder="m/z-int">{peaks}</peaks></scan>\n')
    path.write_text(f'<?xml version="1.0"?>\n<mzXML><msRun>\n{"".join(map(scan, scans))}</msRun></mzXML>\n')
    return path


faults = []
with staged("--labs", 3) as mesh:
    for lab, case in enumerate(("cut_table", "cut_run", "held_run")):
        (folder := mesh.folder / case).mkdir()
        write_run(folder / "sound.mgf", range(1, 21)), write_table(folder / "sound.tsv", range(1, 21))
        run, table = as_mzxml(folder / "run7.mzXML", range(101, 121)), write_table(folder / "run7.tsv", range(101, 121))
        if case == "cut_table" and not CONTROL:
            (folder / "run7.tsv.gz").write_bytes(gzip.compress(table.read_bytes())[:-60]), table.unlink()
        if case == "cut_run" and not CONTROL:
            (folder / "run7.mzXML.gz").write_bytes(gzip.compress(run.read_bytes())[:40]), run.unlink()
        if case == "held_run" and not CONTROL:
            write_table(folder / "run7.txt", range(101, 111))
        done = curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, *["--prefiltered"] * (case == "held_run"), lab=lab)
        if (done.returncode, saved := len(listed(mesh, lab))) != ((0, 2) if CONTROL else (1, 1)):
            faults.append(f"{case}: exit {done.returncode} with {saved} of 2 runs deposited")
print("\n".join(faults) or "holds")
sys.exit(bool(faults))
