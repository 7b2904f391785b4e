"""upgrading.md: a lab takes unidentified spectra once the mesh and all its nodes are of level 17, and says so until then.

Its other deposits must stay readable for its node of the release in SPECTRAMESH_LAST."""
import os

from checks.harness.nodes import all_well, url
from checks.harness.replaced_run import deposit, searched
from checks.harness.scene import raise_level, staged, start, stop, upgrade_stopped
from checks.harness.verdict import need, within
from checks.probes.kits.unidentified_runs import curate, printed, seen, write_run

need("SPECTRAMESH_LAST names the binary of 0.4.0", LAST := os.environ.get("SPECTRAMESH_LAST"))

with staged("--labs", 1, "--lab-replicas", 3, binary=LAST) as mesh:
    first, second, old = nodes = mesh.nodes("lab")
    run = write_run(mesh.folder / "whole.mgf", range(101, 141))
    refusal = lambda node: curate(mesh, "deposit", run, "--keep-unidentified", "--url", url(node), "--retry-for", 1).stderr
    all_well(nodes, 60)
    stop(mesh, old)
    upgrade_stopped(mesh)
    today, old["argv"][0] = old["argv"][0], LAST
    start(mesh, old)
    all_well(nodes, 60)
    assert "need level 17" in refusal(first) and "runs release 0.4" in refusal(old)
    raise_level(mesh)
    assert within(30, lambda: "another of its nodes runs release 0.4" in refusal(first))

    stop(mesh, second)
    assert deposit(mesh, 20, "--url", url(first))
    assert printed(mesh, "lab", "entry", 1, 0, "--url", url(first))["scan"] is None
    stop(mesh, first)
    assert searched(mesh) == [1]

    stop(mesh, old)
    old["argv"][0] = today
    for node in nodes:
        start(mesh, node)
    all_well(nodes, 60)
    assert printed(mesh, "deposit", run, "--keep-unidentified")["unidentified"] == 40
    assert seen(mesh, 101) == [[(2, 0, None, 1)]]
