"""W410: `lab watch --convert` took a vendor's file for converted if a run had its name, even one that it had made from another file."""
import shutil

from checks.harness.scene import staged
from checks.harness.users import listed
from checks.probes.kits.unidentified_runs import curate, write_run

with staged("--labs", 1) as mesh:
    first, second, made = (mesh.folder / name for name in ("2025", "2026", "made"))
    flags = ["--convert", 'cp "$1" "$2/out.mgf"', "--output", made, "--keep-unidentified", "--settle", 0]
    first.mkdir()
    second.mkdir()
    write_run(first / "QC.raw", range(1, 11))
    write_run(second / "QC.raw", range(11, 31))
    # These two are one run.
    write_run(first / "sciex.wiff", range(31, 36))
    (first / "sciex.wiff2").write_text("settings")

    def watch(folder: object) -> int:
        return curate(mesh, "lab", "watch", folder, *flags, "--once").returncode

    def sizes() -> list[int]:
        return sorted(row["spectra"] for row in listed(mesh))

    assert (watch(first), watch(first), sizes()) == (0, 0, [5, 10])
    assert watch(second) == 1, "a run was left out, and nothing has failed"
    assert "QC.raw would be refused" in curate(mesh, "lab", "watch", second, *flags, "--dry-run").stdout
    (second / "QC.raw").rename(second / "QC-2026.raw")
    assert (watch(second), sizes()) == (0, [5, 10, 20])

    write_run(second / "QC.mgf", range(41, 48))
    assert watch(second) == 1, "a run has the name of a converted one, and nothing has failed"
    assert sizes() == [5, 10, 20]

    moved = shutil.copytree(first, mesh.folder / "moved")
    assert (watch(moved), sizes()) == (0, [5, 10, 20])
    write_run(first / "QC.raw", range(1, 16))
    assert watch(first) == 1, "a file has grown since its conversion, and nothing has failed"
