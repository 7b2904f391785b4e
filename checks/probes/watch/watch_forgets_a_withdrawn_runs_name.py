"""lab-watch.md: a file is held if "it may repeat a deposit, live or withdrawn", as when "it has, or once had, that deposit's run name".
copies.md, of a copy whose peaks were picked anew: "`lab watch` holds it if it has the run's name, so keep that name."

A run is deposited by hand. The archive has the same run under the same name, from another peak picker, and `lab watch` holds it for that name. Nobody
approves it. The curator withdraws the deposit, and the watcher starts again. The copy must stay held. With `control`, the watcher made the first deposit."""
import random
import sys
import time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import held, hits_of
from checks.harness.verdict import need, until
from checks.probes.kits.unidentified_runs import curate, write_table


def write(folder: Path, spread: int) -> Path:
    """With a `spread`, each m/z moves by up to 5 ppm, and each height by up to a fifth."""
    chance, text = random.Random(0), ""
    for scan in range(1, 201):
        spectrum = spectrum_of(peptide_number(scan))
        peaks = "".join(f"{mz * (1 + spread * chance.uniform(-5e-6, 5e-6))} {height * (1 + spread * chance.uniform(-0.2, 0.2))}\n"
                        for mz, height in zip(spectrum["mz"], spectrum["intensity"]))
        text += f"BEGIN IONS\nTITLE=patient7.{scan}.{scan}.2\nSCANS={scan}\nPEPMASS={spectrum['precursor_mz']}\nCHARGE=2+\n{peaks}END IONS\n"
    folder.mkdir(exist_ok=True)
    write_table(folder / "patient7.tsv", range(1, 201))
    (run := folder / "patient7.mgf").write_text(text)
    return run


with staged("--labs", 1) as mesh:
    archive = mesh.folder / "archive"
    watch = lambda: curate(mesh, "lab", "watch", archive, "--once", "--settle", 0)
    if "control" in sys.argv:
        write(archive, 0)
        first = watch()
    else:
        run = write(mesh.folder / "desk", 0)
        first = curate(mesh, "deposit", run, "--identifications", run.with_suffix(".tsv"))
    need("the run is deposited", first.returncode == 0)
    until("it is searched", lambda: hits_of(mesh, peptide_number(1)))
    write(archive, 1)
    watch()
    need("the copy is held while the deposit lives", held(archive) == ["patient7.mgf"])
    need("it is withdrawn", curate(mesh, "withdraw", 1, "--yes").returncode == 0)
    watch()
    time.sleep(11)
    print("the withdrawn run has hits in the deposits", found := [hit["deposit"] for hit in hits_of(mesh, peptide_number(1))], "and held are", held(archive))
sys.exit(bool(found))
