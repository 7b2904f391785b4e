"""sizing.md: a node whose index has no room in its memory searches it from the disk, with the same answers, and says so.

Damage to those files reaches no answer. A lab of a million spectra, whose index takes 240 MB, is restarted under a limit of 250 MB.
`ulimit_d` has the kernel enforce that. `grows_onto_the_disk` fills a lab that has had it all along."""
import json
import resource
from pathlib import Path

from checks.harness.bulk_spectra import write_mgf
from checks.harness.client import call
from checks.harness.nodes import config_path, configure, health, metric
from checks.harness.processes import is_gone, memory_mb
from checks.harness.scene import end_node, log_of, staged, start
from checks.harness.users import await_complete
from checks.harness.verdict import judge, until, within

LIMIT_MB, FILES = 250, 10


def fill(mesh):
    """Gives ten entries of each file as queries, each with its peptide for an id."""
    queries = []
    for seed in range(FILES):
        text = write_mgf(mesh.folder / "next.mgf", 100_000, seed, peaks=50).read_text()
        until("the lab takes a deposit", lambda text=text: mesh.deposit(0, text.encode()) == 201, 120)
        for entry in text.split("BEGIN IONS\n")[1::10_000]:
            precursor, _, peptide, *peaks, _ = entry.splitlines()
            mz, intensity = zip(*(map(float, peak.split()) for peak in peaks))
            queries.append({"id": peptide[4:], "precursor_mz": float(precursor[8:]), "charge": 2, "mz": mz, "intensity": intensity})
    return queries


def complete(mesh, path, body=None):
    def ask():
        status, answer = call(mesh.layout["gateways"][0] + path, mesh.token(0), body and json.dumps({**body, "deadline_ms": 20_000}).encode(), timeout=25)
        return status == 200 and answer["status"] == "complete" and {key: answer.get(key) for key in ("results", "labs")}

    assert (answer := within(180, ask)), f"{path} got no complete answer"
    return answer


def answers(mesh, queries):
    found = [complete(mesh, "/v1/search", {"spectra": queries}), complete(mesh, "/v1/search", {"spectra": queries[::20], "precursor_da": 50, "k": 100}),
             complete(mesh, "/v1/sightings", {"spectra": queries}), complete(mesh, f"/v1/peptides?peptide={queries[-1]['id']}")]
    assert found[0]["results"][-1]["hits"][0]["peptide"] == queries[-1]["id"] and found[2]["results"][-1]["sightings"] and found[3]["labs"], found[3]
    return found


def restart(mesh, node, megabytes=None):
    end_node(node)
    start(mesh, node, before=megabytes and (lambda: resource.setrlimit(resource.RLIMIT_DATA, (megabytes << 20,) * 2)))


def ulimit_d():
    with staged("--labs", 1) as mesh:
        node, queries = mesh.nodes("lab")[0], fill(mesh)
        expected = answers(mesh, queries)
        restart(mesh, node, LIMIT_MB)
        assert answers(mesh, queries) == expected and metric(node, "index_on_disk_bytes") > 100e6
        assert within(30, lambda: "from the disk" in mesh.run("status").stdout) and health(node)[0] == 200
        print(mesh.run("status", "--lab", "lab-0000").stdout, "peak:", memory_mb(node["pid"], "VmHWM"))
        assert mesh.deposit(0, write_mgf(mesh.folder / "next.mgf", 1000, FILES).read_bytes()) == 503

        restart(mesh, node, LIMIT_MB)
        assert answers(mesh, queries) == expected and log_of(mesh, node).count("the index does not fit") == 1, "a restart built the index again"

        for path in Path(node["data_dir"], "index").glob("*.segment"):
            with open(path, "r+b") as file:
                for place in range(100, path.stat().st_size, 4096):
                    file.seek(place), file.write(b"\x55\xaa")
        assert answers(mesh, queries) == expected and metric(node, "index_rebuilds_total") == 1

        until("a deposit is withdrawn", lambda: mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
        without = answers(mesh, queries)
        assert without != expected and within(180, lambda: metric(node, "spectra_indexed") == 900_000)
        assert answers(mesh, queries) == without and not is_gone(node["pid"])

        restart(mesh, node)
        assert answers(mesh, queries) == without and within(240, lambda: metric(node, "index_on_disk_bytes") == 0)
        assert answers(mesh, queries) == without and within(30, lambda: health(node) == (200, "ok"))


def grows_onto_the_disk():
    with staged("--labs", 1) as mesh:
        node = mesh.nodes("lab")[0]
        plain = config_path(node).read_text()
        config_path(node).write_text(plain.replace("[role.lab]\n", f"[role.lab]\nmemory_mb = {LIMIT_MB}\ngrow_onto_disk = true\n"))
        restart(mesh, node)
        await_complete(mesh)
        found = answers(mesh, queries := fill(mesh))
        print(health(node), "peak:", peak := memory_mb(node["pid"], "VmHWM"))
        assert metric(node, "index_on_disk_bytes") > 100e6 and peak << 20 < LIMIT_MB * 1e6

        end_node(node)
        config_path(node).write_text(plain)
        configure(node, "index_in_memory", True)
        start(mesh, node)
        assert answers(mesh, queries) == found


judge(ulimit_d, grows_onto_the_disk)
