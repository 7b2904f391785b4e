"""archives.md: `lab watch` converts, searches and deposits a folder. A name never becomes shell text, a failure loses nothing, and a repeat adds nothing."""
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import listed
from checks.probes.kits.unidentified_runs import curate, seen, write_run, write_table

with staged("--labs", 1) as mesh:
    archive, made, calls, trap = (mesh.folder / name for name in ("archive", "made", "calls", "trap"))
    hostile = "-a b;touch trap;$(touch trap)`touch trap`'\"*"
    (archive / "Tims.d").mkdir(parents=True)
    write_run(archive / "Tims.d/analysis.tdf", range(1, 11))
    write_run(archive / f"{hostile}.raw", range(11, 21))
    write_run(archive / "unsearchable.mgf", range(21, 31))
    (archive / "broken.raw").write_text("")
    (archive / "library.mgf").write_text(library(range(31, 41)))
    for name, scans in {"Tims": range(1, 5), hostile: range(11, 14)}.items():
        write_table(mesh.folder / f"{name}.labels", scans)
    before = sorted(archive.rglob("*"))
    convert = f'cd {mesh.folder}; echo c >> calls; cat "$1" "$1/analysis.tdf" > "$2/out.mgf"; test -s "$2/out.mgf" || {{ echo no scans; exit 3; }}'
    search = f'cd {mesh.folder}; echo s >> calls; echo summary > "$2/log.txt"; cp "./$3.labels" "$2/results.tsv"'
    watch = ["lab", "watch", archive, "--convert", convert, "--search", search, "--output", made, "--state", mesh.folder / "state", "--keep-unidentified"]

    said = curate(mesh, *watch, "--dry-run").stdout
    assert "1 deposits would be made, with 10 identified and 0 unidentified" in said and "4 files must be converted or searched" in said
    assert not (calls.exists() or made.exists() or (mesh.folder / "state").exists() or listed(mesh))

    done = curate(mesh, *watch, "--once", "--settle", 0)
    assert done.returncode == 1 and "no scans" in done.stderr and "to convert" in done.stdout
    deposits = {"library.mgf": 0, "Tims.mgf": 6, f"{hostile}.mgf": 7, "unsearchable.mgf": 10}
    assert [(row["name"], row["unidentified"]) for row in sorted(listed(mesh), key=lambda row: row["name"])] == sorted(deposits.items())
    assert [row[0][2] for row in seen(mesh, 1, 5, 11, 21)] == [peptide_number(1), None, peptide_number(11), None]
    notes = set(made.glob(".spectramesh-watch-source-*"))
    shown = sorted(file.name for file in set(made.iterdir()) - notes)
    assert len(notes) == 2 and shown == sorted(f"{run}.{end}" for run in ("Tims", hostile) for end in ("mgf", "results.tsv"))
    assert sorted(archive.rglob("*")) == before and not trap.exists() and sorted(calls.read_text().split()) == list("cccsss")

    # Only what has failed is tried again, and its labels replace the run.
    (archive / "broken.raw").unlink()
    write_table(mesh.folder / "unsearchable.labels", [21])
    assert curate(mesh, *watch, "--once", "--settle", 0).returncode == 0
    assert len(calls.read_text().split()) == 7 and [row["retired"] for row in listed(mesh)].count(False) == 4
    assert seen(mesh, 21) == [[(5, 0, peptide_number(21), 1)]]
