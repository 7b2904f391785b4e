"""archives.md: `--dry-run` names each file's fate. It does not promise to deposit a withdrawn run that the watcher would hold."""
from checks.harness.scene import staged
from checks.harness.users import held
from checks.probes.kits.unidentified_runs import curate, printed, write_run, write_table

with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "runs").mkdir()
    watch = ["lab", "watch", folder, "--settle", 0, "--keep-unidentified"]
    write_run(folder / "a.mgf", range(1, 41))
    assert curate(mesh, *watch, "--once").returncode == 0
    printed(mesh, "withdraw", 1, "--yes")
    write_table(folder / "a.tsv", range(1, 11))

    files = lambda: {file: file.read_bytes() for file in folder.iterdir() if file.is_file()}
    before, said = files(), curate(mesh, *watch, "--dry-run").stdout
    assert "a.mgf would be held" in said and "WITHDRAWN" in said and "0 deposits would be made" in said and files() == before
    # Of any other file, only the lab can tell.
    write_run(folder / "b.mgf", range(101, 141))
    assert "unless the lab finds its scans in a withdrawn deposit" in curate(mesh, *watch, "--dry-run").stdout
    assert curate(mesh, *watch, "--once").returncode == 1 and held(folder) == ["a.mgf"]
