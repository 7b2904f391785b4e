"""watching.md: with --keep-unidentified a run is deposited at once, and its table replaces that deposit, unless it was withdrawn."""
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import held, listed, start_watch
from checks.harness.verdict import within
from checks.probes.kits.unidentified_runs import printed, seen, write_run, write_table

with staged("--labs", 1, "--guarded") as mesh:
    (folder := mesh.folder / "runs").mkdir()
    log = mesh.folder / "watch.log"
    live = lambda: [(row["name"], row["unidentified"]) for row in listed(mesh) if not row["retired"]]
    write_run(folder / "a.mgf", range(1, 41)), write_run(folder / "b.mgf", range(101, 141))
    watcher = start_watch(mesh, folder, log, "--settle", 0, "--keep-unidentified")
    assert within(30, lambda: "policy sightings" in log.read_text()), log.read_text()
    printed(mesh, "policy", "sightings", "everyone")
    assert within(60, lambda: sorted(live()) == [("a.mgf", 40), ("b.mgf", 40)]), log.read_text()
    printed(mesh, "withdraw", next(row["deposit"] for row in listed(mesh) if row["name"] == "b.mgf"), "--yes")

    watcher.terminate(), watcher.wait()
    write_table(folder / "a.tsv", range(1, 11)), write_table(folder / "b.tsv", range(101, 111))
    start_watch(mesh, folder, log, "--settle", 0, "--keep-unidentified")
    assert within(60, lambda: live() == [("a.mgf", 30)] and held(folder) == ["b.mgf"]), log.read_text()
    assert seen(mesh, 1, 11, 101, 111) == [[(3, 0, peptide_number(1), 1)], [(3, 10, None, 1)], [], []]
