"""deposits.md: the same command adds nothing, "even after an upgrade". An upload to the release in SPECTRAMESH_OLD got no receipt, and lies on
a node that is down. Today's command reads the file differently, and the lab must not end up with both readings."""
import os, sys, tempfile, time
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.nodes import is_well, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.users import at_node, listed
from checks.harness.verdict import need, within

need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
ENTRY = "BEGIN IONS\nSEQ={}\nPEPMASS=270.655\nCHARGE=2+\n200.1 5.0\nEND IONS\n"

with tempfile.TemporaryDirectory() as scratch:
    with staged("--labs", 1, "--lab-replicas", 3, folder=Path(scratch), binary=OLD) as mesh:
        first, *others = mesh.nodes("lab")
        until_healthy(first, *others)

        def old_upload():
            """The very bytes that the command of commit 8bd944f sends for the file and the flag below. The peers die halfway."""
            body = ENTRY.format("PEPK[Crotonaldehyde]").encode()
            yield body[:20]
            time.sleep(1)
            stop(mesh, *others)
            yield body[20:]

        status, _ = at_node(mesh, first, "/v1/deposits?name=library.mgf", old_upload())
        need("the old upload gets no receipt", status == 503)
        stop(mesh, first)
        for node in mesh.layout["nodes"]:
            mesh.kill(node)
            node["argv"][0] = os.path.abspath(BINARY)
        time.sleep(1)
        for node in mesh.layout["nodes"]:
            if node is not first:
                start(mesh, node)
        within(15, lambda: all(map(is_well, others)))  # They may also wait for the third node, and refuse the file.

        (file := mesh.folder / "library.mgf").write_text(ENTRY.format("PEPK"))
        deposit = lambda *flags: mesh.run("deposit", file, "--fixed-modification", "+70.0419@K", "--lab", "lab-0000", *flags)
        print(deposit().stderr)
        start(mesh, first)
        until_healthy(first)
        copies = lambda: [row["deposit"] for row in listed(mesh) if row["name"] == file.name]
        print(deposit().stderr)
        within(15, lambda: len(copies()) > 1)
        need("the file is deposited", copies())
        print("the file is now deposits", found := copies())
        print(deposit("--replace").stdout, "and after --replace", replaced := copies())
sys.exit((found, replaced) != ([1], [1]))
