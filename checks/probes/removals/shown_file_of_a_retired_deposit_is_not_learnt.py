"""TH8. copies.md, of a deposit whose spectra are gone: "Send the deposit's files again ... They are refused, and the lab keeps their hashes. From then on each
of its nodes knows their scans in any upload."

A lone node loses a deposit's file, and the administrator retires it, as deposits.md says. The file turns up, and is sent again. Ten of its scans must then get
409, and `lab watch` must take an unrelated run. With `control`, the curator withdraws the lost deposit instead."""
import sys
from pathlib import Path

from checks.harness.curating import command
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import await_complete, listed
from checks.harness.verdict import need, until
from checks.probes.kits.unidentified_runs import write_run, write_table

with staged("--labs", 1) as mesh:
    (node,) = mesh.nodes("lab")
    (file := mesh.folder / "library.mgf").write_text(library(range(100, 150)))
    need("the deposit", command(mesh, "deposit", file))
    digest = listed(mesh)[0]["digest"]
    stop(mesh, node)
    for saved in Path(node["data_dir"]).glob("log/*.deposit"):
        saved.unlink()
    start(mesh, node)
    until("the loss is known", lambda: any(row.get("restore") for row in listed(mesh)))
    if "control" in sys.argv:
        need("the withdrawal", command(mesh, "withdraw", digest, "--yes"))
    else:
        need("the retirement", mesh.run("admin", "retire", "lab-0000", 1, "--digest", digest, "--yes").returncode == 0)
    await_complete(mesh)
    need("the file is refused", not command(mesh, "deposit", file))
    print("ten of its scans get", status := mesh.deposit(0, library(range(100, 110)).encode()))

    (archive := mesh.folder / "archive").mkdir()
    write_run(archive / "monday.mgf", range(1, 41))
    write_table(archive / "monday.tsv", range(1, 41))
    is_deposited = command(mesh, "lab", "watch", archive, "--once", "--settle", 0)
sys.exit(not (is_deposited and status == 409))
