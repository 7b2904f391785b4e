"""LIV-3: with one node down, "A lab of three also goes on taking deposits." In a lab that never ran an earlier release, one node of three
is down. A curator deposits a library with a modification given by its mass, withdraws it, and deposits it with the modification's name.
That is refused for good, also once the node is back. With CONTROL=1 no node is down.
Withdrawn scans need a flag, so the curator gives `--revive`, and adds a blank line, which changes no byte of what the command sends.
A second library comes back unchanged, by its number."""
import os, sys

from checks.harness.nodes import until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.users import at_node, listed
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    nodes = mesh.nodes("lab")
    until_healthy(*nodes)
    until("the lab is settled", lambda: not any(at_node(mesh, node, "/v1/deposits?confirmed=true")[1].get("unsettled") for node in nodes))
    away = [] if os.environ.get("CONTROL") else nodes[-1:]
    stop(mesh, *away)
    (file := mesh.folder / "library.mgf").write_text(text := "BEGIN IONS\nSEQ=PEPK\nPEPMASS=270.655\nCHARGE=2+\n200.1 5.0\nEND IONS\n")
    (second := mesh.folder / "second.mgf").write_text(text.replace("200.1", "300.1"))
    deposit = lambda path, modification, *flags: mesh.run("deposit", path, "--fixed-modification", modification, *flags, "--lab", "lab-0000")
    need("the first readings are deposited", all(deposit(path, "+70.0419@K").returncode == 0 for path in (file, second)))
    for node in away:
        start(mesh, node)
    until_healthy(*nodes)
    need("they are withdrawn", all(mesh.at_lab(0, f"/v1/deposits/{number}", method="DELETE")[0] == 200 for number in (1, 2)))
    file.write_text(text + "\n")
    changed = deposit(file, "Crotonaldehyde@K", "--revive", 1)
    # Only the very same bytes get that receipt again, so this shows that the blank line has changed none.
    file.write_text(text)
    again = deposit(file, "Crotonaldehyde@K")
    unnamed, named = deposit(second, "Crotonaldehyde@K"), deposit(second, "Crotonaldehyde@K", "--replace=2")
    for done in changed, again, unnamed, named:
        print(done.returncode, done.stdout, done.stderr)
    print([(row["deposit"], row.get("withdrawn")) for row in listed(mesh)])
is_saved = lambda done, number: done.returncode == 0 and f"as deposit {number}," in done.stdout
sys.exit(not (is_saved(changed, 3) and is_saved(again, 3) and unnamed.returncode == 1 and "--replace=2" in unnamed.stderr and is_saved(named, 4)))
