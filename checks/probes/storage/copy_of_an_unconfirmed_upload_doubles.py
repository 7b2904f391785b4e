"""L32. deposits.md: "If a file is a whole copy of a deposit in other bytes, such as gzip or another format, `spectramesh deposit` saves nothing".

While the directory is away, `deposit a.mgf` fails. Afterwards `deposit a.mgf.gz` is started, and the directory returns. The library must be searched once.
With `control` the directory is back before the second command."""
import gzip
import sys
import time

from checks.harness.scene import staged, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import command, hits_of, listed
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    def start_directory():
        for node in mesh.nodes("directory"):
            mesh.restart(node)
        # The first file is set aside until some command asks for it.
        until("the library is searched", lambda: hits_of(mesh, peptide_number(900 if "control" in sys.argv else 1)))

    until("the lab takes deposits", lambda: mesh.deposit(0, library([900]).encode()) == 201)
    (file := mesh.folder / "a.mgf").write_text(library(range(50)))
    (copy := mesh.folder / "a.mgf.gz").write_bytes(gzip.compress(file.read_bytes()))
    stop(mesh, *mesh.nodes("directory"))
    need("the first command fails", mesh.run("deposit", file, "--retry-for", 1, "--lab", "lab-0000").returncode)
    "control" in sys.argv and start_directory()
    second = command(mesh, "deposit", copy, "--lab", "lab-0000")
    time.sleep(6)
    "control" in sys.argv or start_directory()
    print(second.communicate()[0], "exit", second.returncode)
    time.sleep(3)
    print([row["name"] for row in listed(mesh)])
    status, answer = mesh.search([spectrum_of(peptide_number(1))], distinct="spectrum", deadline_ms=3000)
    need("the lab is covered", status == 200 and answer["coverage"]["covered"])
    print("found as", hits := [(hit["deposit"], hit["index"]) for hit in answer["results"][0]["hits"] if hit["peptide"] == peptide_number(1)])
sys.exit(len(hits) != 1)
