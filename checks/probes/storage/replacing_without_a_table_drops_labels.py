"""unidentified.md: a run keeps its labels unless the curator names its number, and the receipt then says that they are gone."""
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.probes.kits.unidentified_runs import curate, printed, seen, write_run, write_table

with staged("--labs", 1) as mesh:
    run, table = write_run(mesh.folder / "a.mgf", range(1, 41)), write_table(mesh.folder / "a.tsv", range(1, 11))
    whole = ["deposit", run, "--keep-unidentified"]
    printed(mesh, *whole, "--identifications", table)

    refused = curate(mesh, *whole, "--replace")
    assert refused.returncode != 0 and "--identifications" in refused.stderr and "--replace=1" in refused.stderr
    assert [row["retired"] for row in listed(mesh)] == [False] and seen(mesh, 1) == [[(1, 0, peptide_number(1), 1)]]

    named = printed(mesh, *whole, "--replace=1")
    assert named["replaced"] == 1 and any("searches no longer find" in it for it in named["warnings"])
    assert seen(mesh, 1) == [[(2, 0, None, 1)]]

    back = printed(mesh, *whole, "--identifications", table, "--replace=2", "--revive", 1)
    assert back["replaced"] == 2 and not any("no longer" in it for it in back.get("warnings", []))
    assert seen(mesh, 1) == [[(3, 0, peptide_number(1), 1)]]
