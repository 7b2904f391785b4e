#!/usr/bin/env python3
"""deposits.md: "Deposit the same file again. It gets its old number". With --fixed-modification or --identifications the command
reads the file itself, by today's rules, so it sends other bytes than an earlier release did."""
import shutil, sys, time
from pathlib import Path
sys.dont_write_bytecode = True
from scene import staged, until
from client_kit import listed, need

LIBRARY = "BEGIN IONS\nPEPMASS=260.1334\nCHARGE=2+\nSEQ=ACAK[{}]\n200.1 5\nEND IONS\n"


def deposit(modification):
    (file := mesh.folder / "library.mgf").write_text(LIBRARY.format(modification))
    done = mesh.run("deposit", file, "--fixed-modification", "Carbamidomethyl@C", "--lab", "lab-0000")
    need(f"the file is deposited: {done.stderr}", done.returncode == 0)
    print(done.stdout.strip())


with staged("--labs", 1) as mesh:
    # This sends the very bytes that the command of commit 8bd944f sent for the bare mass.
    deposit("Crotonaldehyde")
    mesh.kill(node := mesh.nodes("lab")[0])
    time.sleep(1)
    shutil.rmtree(Path(node["data_dir"]))
    mesh.restart(node)
    until("the lab asks for the file", lambda: any("restore" in row for row in listed(mesh)))
    deposit("+70.0419")
    rows = until("the lab lists its deposits", lambda: listed(mesh))
    print(rows)
sys.exit(any("restore" in row for row in rows))
