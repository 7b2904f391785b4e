"""TH9. Contract, section 8: an upload "that has any scan of a withdrawn deposit N gets 409".

A file has 200 scans, of which 20 have labels. It is uploaded to one node of three with `skip_invalid=true`. That node writes the 20, and the power fails before
a peer has them. The curator sends it to another node, now with `unidentified=keep`, and later withdraws it. The first node comes back. Every node must refuse
the other 180 scans. With `control`, the first try has that parameter too."""
import sys
import time
from http.client import HTTPConnection
from pathlib import Path

from checks.harness.curating import command
from checks.harness.nodes import all_well, paused, url
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import at_node, await_count, hits_of, listed
from checks.harness.verdict import need, until

RUN = (library(range(1, 21)) + "".join(mgf(peptide_number(scan)) for scan in range(21, 201))).encode()

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    def files_of(node):
        return list(Path(node["data_dir"]).glob("log/*.deposit"))

    first, second, last = nodes = mesh.nodes("lab")
    all_well(nodes)
    line, parameter = HTTPConnection(url(last).removeprefix("http://")), "unidentified=keep" if "control" in sys.argv else "skip_invalid=true"
    headers = {"Authorization": f"Bearer {mesh.layout['labs'][0]['token']}", "Content-Length": str(len(RUN))}
    line.request("POST", f"/v1/deposits?name=run.mgf&{parameter}", RUN[:100], headers)
    time.sleep(1)
    with paused(first, second):
        line.send(RUN[100:])
        until("the node writes the file", lambda: files_of(last), 15)
        stop(mesh, *nodes)
    start(mesh, first)
    start(mesh, second)
    need("no peer has it", not files_of(first) + files_of(second))
    receipt = until("the run", lambda: (it := at_node(mesh, first, "/v1/deposits?name=run.mgf&unidentified=keep", RUN))[0] == 201 and it[1])
    need("it is whole", receipt["spectra"] == 200)
    need("its withdrawal", command(mesh, "withdraw", receipt["digest"], "--yes", "--url", url(first)))
    start(mesh, last)
    all_well(nodes)
    time.sleep(10)
    others = library(range(21, 201)).encode()
    print("the other scans get", {node["name"]: at_node(mesh, node, "/v1/deposits?name=others.mgf", others)[0] for node in nodes})
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print("a withdrawn scan is found in", found := [hit["deposit"] for hit in hits_of(mesh, peptide_number(100))])
sys.exit(bool(found))
