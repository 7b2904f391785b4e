"""watching.md: a lab whose release is too old to talk to the mesh reads `outdated`. SPECTRAMESH_OLD names that release's binary."""
import os
import shutil

from checks.harness.scene import end_node, staged
from checks.harness.verdict import judge
from checks.probes.kits.diagnosis_kit import Patient


def it_reads_outdated_until_it_is_upgraded():
    with staged("--labs", 2) as mesh:
        lab = Patient(mesh, mesh.nodes("lab")[0])
        end_node(lab.node)
        shutil.rmtree(lab.data)
        lines = lab.file.read_text().split("[tuning]")[0].splitlines(True)
        lab.file.write_text("".join(line for line in lines if not line.startswith(("keeps_leaves", "region"))))
        lab.start(os.environ["SPECTRAMESH_OLD"])
        assert "wire version 14" in lab.reads(lab.status, "outdated", searched=False)["what"]
        end_node(lab.node)
        lab.start()
        lab.both_read(searched=True)


judge(it_reads_outdated_until_it_is_upgraded)
