"""upgrading.md: nodes of 0.4.0 and earlier cannot connect, and are told to upgrade.

A run is deposited and withdrawn. One node of each role is then set up again with the release in SPECTRAMESH_OLD, on an empty disk. None may become well,
take a deposit or answer a search, and the old `admin` may change nothing. All but the replica, which logs no refused link, must show the advice.
The rest must serve on. With `control` those nodes have today's binary."""
import json
import os
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.curating import command, deposit, searched
from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.nodes import all_well, config_path, is_well, url
from checks.harness.scene import end_node, log_of, staged, start
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node
from checks.harness.verdict import need

ADVICE = "install the newest `spectramesh`"
IS_CONTROL = "control" in sys.argv
OLD = BINARY if IS_CONTROL else os.environ["SPECTRAMESH_OLD"]

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    need("it is saved and withdrawn", deposit(mesh, 30) and command(mesh, "withdraw", 1, "--yes"))
    # First, or the old replica might give the last of its errors.
    admin = run("admin", "revoke-researcher", "researcher-0000", "--mesh", mesh.folder, binary=OLD)
    *_, gateway, lab = old = [mesh.nodes(role)[-1] for role in ("directory", "aggregator", "gateway", "lab")]
    for node in old:
        end_node(node)
        shutil.rmtree(node["data_dir"])
        node["argv"][0] = OLD
        # `up` spells out its own release's settings, which another would not know.
        config_path(node).write_text(config_path(node).read_text().partition("[tuning]")[0])
        start(mesh, node)
    if IS_CONTROL:
        all_well(old)
        sys.exit(0)
    time.sleep(8)
    body = json.dumps({"spectra": [spectrum_of(peptide_number(1))]}).encode()
    faults = {
        "an old node is well": [node["name"] for node in old if is_well(node)],
        "an old node is not told to upgrade": [node["name"] for node in old[1:] if ADVICE not in log_of(mesh, node)],
        "the old gateway answers": call(url(gateway) + "/v1/search", mesh.token(0), body)[0] == 200,
        "the old lab takes a deposit": at_node(mesh, lab, "/v1/deposits", library([99]).encode())[0] in (200, 201),
        "the old `admin` is not refused": (admin.returncode == 0 or ADVICE not in admin.stderr) and admin.stderr + admin.stdout,
        "the run is back": searched(mesh),
        "the new nodes take no deposit": mesh.deposit(0, library([98]).encode()) != 201,
    }
    print(faults)
sys.exit(any(faults.values()))
