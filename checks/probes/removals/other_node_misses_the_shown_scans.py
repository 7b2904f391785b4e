"""copies.md: "Show the lab the file. Send the deposit's files again, with the same flags. They are refused, and the lab keeps their hashes.
From then on it knows their scans in any upload." The changelog asks that of every lab for what 0.4.0 withdrew.

A lab of two nodes has a withdrawn file without hashes. Its curator shows it the file, at one node. 30 s later the same scans are uploaded under other
titles, by plain HTTP, at the other node. That must get 409. With `control` they go to the node that was shown the file.
"""
import sys
import time

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import at_node, hits_of
from checks.harness.verdict import need, until

original = library(range(1, 41)).encode()
copy = "".join(mgf(peptide_number(scan), SEQ=peptide_number(scan), TITLE=f"scan {scan}") for scan in range(1, 41)).encode()
with staged("--labs", 2, "--lab-replicas", 2) as mesh:
    shown, other = (node for node in mesh.nodes("lab") if node["lab"] == "lab-0000")
    # The other lab only computes the digest. A restore or an upgrade leaves the first in the state that this withdrawal does.
    digest = until("the digest", lambda: (mesh.at_lab(1, "/v1/deposits?name=run.mgf", original)[1] or {}).get("digest"))
    until("the file is withdrawn", lambda: command(mesh, "withdraw", digest, "--yes"))
    time.sleep(6)
    status, problem = at_node(mesh, shown, "/v1/deposits?name=run.mgf", original)
    need(f"the file is refused: {problem}", status == 409)
    time.sleep(30)
    node = shown if "control" in sys.argv else other
    status, reply = until("a definite reply", lambda: (it := at_node(mesh, node, "/v1/deposits?name=copy.mgf", copy))[0] not in (0, 503) and it)
    print(f"the copy at {node['name']}:", status, reply)
    time.sleep(2)
    print("its hits:", back := [hit for hit in hits_of(mesh, peptide_number(1)) if hit["lab"] == "lab-0000"])
    until("other scans are saved", lambda: at_node(mesh, node, "/v1/deposits?name=new.mgf", library(range(101, 141)).encode())[0] in (200, 201))
sys.exit(bool(back) or status != 409)
