#!/usr/bin/env python3
"""deposits.md: "It is always safe to send a file again", and "That also holds after an upgrade". As in F312, an earlier release's upload
lies on a node that is down. Before it returns, one of the other two nodes loses its disk, and the third stops."""
import shutil, sys, time
sys.dont_write_bytecode = True
from client_kit import listed, need
from lab_faults import at_node, config, config_path, start, stop, until_healthy, within
from scene import staged

ENTRY = "BEGIN IONS\nSEQ={}\nPEPMASS=270.655\nCHARGE=2+\n200.1 5.0\nEND IONS\n"

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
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
    for node in others:
        start(mesh, node)
    until_healthy(*others)

    (file := mesh.folder / "library.mgf").write_text(ENTRY.format("PEPK"))
    done = mesh.run("deposit", file, "--fixed-modification", "+70.0419@K", "--lab", "lab-0000")
    print(done.stdout, done.stderr)
    need("the file is deposited", done.returncode == 0)
    stop(mesh, *others)
    emptied, last = others
    shutil.rmtree(config_path(emptied).parent / config(emptied)["data_dir"])
    start(mesh, emptied)
    start(mesh, first)
    time.sleep(10)
    start(mesh, last)
    until_healthy(first)
    copies = lambda: [row["deposit"] for row in listed(mesh) if row["name"] == file.name]
    within(15, lambda: len(copies()) > 1)
    print("the file is now deposits", found := copies())
sys.exit(len(found) > 1)
