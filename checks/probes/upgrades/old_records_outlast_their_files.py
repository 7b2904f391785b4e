"""directory.md: a record "is never lost or renumbered", and a withdrawn name is erased. A lab's older records are only in the replicas' files, so this ages a real lab
until its first ones are, and then repeats a deposit, withdraws one, empties each replica in turn, and takes the lab's files away from all three at once."""
import shutil
from pathlib import Path

from checks.harness.nodes import leader_of
from checks.harness.scene import crash, staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until
from checks.probes.kits.long_service import AsLab, age, one_more, page, record

OTHERS = 16


def old_records(mesh):
    """The first lab has 2,500 deposits, of which two are real."""
    (lab, *others), replicas = mesh.nodes("lab"), mesh.nodes("directory")
    deposit = lambda peptide: mesh.at_lab(0, "/v1/deposits?name=run.mgf", entry(peptide))[1].get("deposit")
    listed = lambda: (mesh.at_lab(0, "/v1/deposits")[1] or {}).get("deposits", [])
    first_file = lambda node: Path(node["data_dir"], "records/0/0")
    until("the replicas are well", lambda: all(page(node, "/healthz") for node in replicas))

    def restart(nodes, meddle):
        for node in nodes:
            crash(mesh, node)
            meddle(Path(node["data_dir"]))
        for node in nodes:
            mesh.restart(node)
        until("the nodes are well again", lambda: all(page(node, "/healthz") for node in nodes), 90)

    for node in others:
        crash(mesh, node)
    callers = [AsLab(node, leader_of(mesh.nodes("directory"), timeout=5)) for node in others]
    record(callers, 1, 320_000 // OTHERS)
    for _ in range(22_000 // OTHERS):  # so that a snapshot is taken
        one_more(callers)
    digest = first_file(replicas[0]).read_bytes()[55:87]
    until("no snapshot has the first record", lambda: not any(digest in Path(node["data_dir"], "snapshot").read_bytes() for node in replicas))

    if (numbers := [deposit("PEPTIDEWWK"), deposit("AEFVEVTK")]) != [1, 2501]:
        return f"an old file and a new one got {numbers}"
    sizes = [first_file(node).stat().st_size for node in replicas]
    if mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] not in (200, 204):
        return "an old deposit cannot be withdrawn"
    until("the name is erased", lambda: all(first_file(node).stat().st_size < size for node, size in zip(replicas, sizes)), 60)
    for node in replicas:
        restart([node], shutil.rmtree)
    restart([lab], lambda data: None)
    until("the lab has its names", lambda: listed()[:1] and listed()[0]["name"] == "run.mgf")
    restart([lab, *replicas], lambda data: shutil.rmtree(data / "records/0", ignore_errors=True))
    until("the lab is searched", lambda: mesh.ask("PEPTIDEWWK")[1]["covered"].get(lab["lab"]) == 2501)
    if "PEPTIDEWWK" not in mesh.ask("PEPTIDEWWK")[0] or "LVNELTEFAK" in mesh.ask("LVNELTEFAK")[0] or deposit("PEPTIDEWWK") != 1:
        return "the lab's deposits have changed"


def after_aging():
    with staged("--labs", OTHERS + 1) as mesh:
        if [mesh.deposit(0, entry(peptide)) for peptide in ("PEPTIDEWWK", "LVNELTEFAK")] != [201, 201]:
            return "the first deposits were refused"
        age(mesh, mesh.nodes("lab")[:1], 3, 2500)
        return old_records(mesh)


if __name__ == "__main__":
    judge(after_aging)
