"""sightings.md: unidentified spectra change no search, outlast damage and lost disks at every node, get labels by --replace, and are erased."""
import shutil
from pathlib import Path

from checks.harness.nodes import all_well, metric
from checks.harness.replaced_run import searched
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import peptide_number
from checks.harness.users import at_node
from checks.harness.verdict import within
from checks.probes.kits.unidentified_runs import curate, printed, seen, write_run, write_table

with staged("--labs", 1, "--lab-replicas", 3, "--guarded") as mesh:
    nodes = mesh.nodes("lab")
    all_well(nodes, 60)
    run, other = write_run(mesh.folder / "Run7.mgf", range(1, 41)), write_run(mesh.folder / "other.mgf", range(101, 141))
    pages = lambda node: list(Path(node["data_dir"], "index/unidentified").glob("*"))

    assert "policy sightings" in curate(mesh, "deposit", run, "--keep-unidentified").stderr
    assert at_node(mesh, nodes[0], "/v1/deposits?unidentified=yes", run.read_bytes())[0] == 400
    printed(mesh, "policy", "sightings", "everyone")
    printed(mesh, "policy", "trust", "researcher-0000")
    receipt = printed(mesh, "deposit", run, "--keep-unidentified")
    assert (receipt["deposit"], receipt["spectra"], receipt["unidentified"]) == (1, 40, 40)
    assert seen(mesh, 9, 10, 101) == [[(1, 8, None, 1)], [(1, 9, None, 1)], []] and searched(mesh, 9) == []
    status, again = at_node(mesh, nodes[1], "/v1/deposits?unidentified=keep", run.read_bytes())
    assert (status, again["deposit"], again["unidentified"]) == (200, 1, 40), again
    entry = printed(mesh, "lab", "entry", 1, 8)
    assert [entry[key] for key in ("run", "scan", "retention_time", "peptide")] == ["Run7", 9, 4.5, None]
    assert curate(mesh, "lab", "entry", 1, 40).returncode and curate(mesh, "lab", "entry", 2, 0).returncode
    assert "spectra of deposit 1" in curate(mesh, "deposit", write_run(mesh.folder / "part.mgf", range(3, 9)), "--keep-unidentified").stderr
    assert printed(mesh, "deposit", other, "--keep-unidentified")["deposit"] == 2

    labelled = ["deposit", run, "--identifications", write_table(mesh.folder / "run.tsv", range(8, 21)), "--keep-unidentified"]
    assert "add --replace." in curate(mesh, *labelled).stderr
    receipt = printed(mesh, *labelled, "--replace", "--dataset", "PXD000001", "--publish-usi")
    assert (receipt["deposit"], receipt["replaced"], receipt["spectra"], receipt["unidentified"]) == (3, 1, 40, 27)
    right = [[(3, 8, peptide_number(9), 1)], [(3, 29, None, 1)], [(2, 0, None, 1)]]
    assert seen(mesh, 9, 30, 101) == right and (searched(mesh, 9), searched(mesh, 30)) == ([3], [])
    assert printed(mesh, "lab", "entry", 3, 8)["usi"] == "mzspec:PXD000001:Run7:scan:9"

    # Each node in turn is the only one that can answer.
    def rot(node):
        for file in pages(node):
            file.write_bytes(b"rot" * 1000 + file.read_bytes()[3000:])
    harms = [rot, lambda node: shutil.rmtree(Path(node["data_dir"], "index")), lambda node: shutil.rmtree(node["data_dir"])]
    for node, harm in zip(nodes, harms):
        assert within(40, lambda node=node: metric(node, "unidentified_spectra") == 67 and metric(node, "unidentified_to_index") == 0)
        stop(mesh, node)
        harm(node)
        start(mesh, node)
        all_well(nodes, 60)
        stop(mesh, *(others := [it for it in nodes if it is not node]))
        assert seen(mesh, 9, 30, 101) == right
        for it in others:
            start(mesh, it)
        all_well(nodes, 60)

    printed(mesh, "withdraw", receipt["digest"], "--yes")
    assert seen(mesh, 9, 30, 101) == [[], [], right[2]]
    assert at_node(mesh, nodes[2], "/v1/deposits?unidentified=keep", write_run(mesh.folder / "part.mgf", [33]).read_bytes())[0] == 409
    assert at_node(mesh, nodes[2], "/v1/deposits/3/entries/29")[0] == 410
    printed(mesh, "withdraw", printed(mesh, "lab", "deposits")["deposits"][1]["digest"], "--yes")
    assert within(90, lambda: not any(map(pages, nodes))), list(map(pages, nodes))
