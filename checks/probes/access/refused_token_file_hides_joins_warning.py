"""BRIEF-2, FRESH-1, OPS-3. operating.md: if gateways have not confirmed the revocation, "`join` names them, and with `--no-start` exits with 3".

A lab moves across a cut, as in P70, from a backup without `node.toml`, and joins by the line in deploy/README.md. The file named by `--token-file` still
has the old token. `join` says to repeat the command with another file, and the operator does. With `control` the first file is new."""
import sys

from checks.harness import move_across_a_cut as scene

first_join, ends = scene.TwoSites.try_to_join, []


def try_to_join(mesh, node, *flags, folder=None):
    if folder != "new":
        return first_join(mesh, node, *flags, folder=folder)
    (mesh.folder / "new/node.toml").unlink()
    (mesh.folder / "old.token").write_text(mesh.curators["hill"])
    for file in ["new.token"] if "control" in sys.argv else ["old.token", "new.token"]:
        ends.append(first_join(mesh, node, "--token-file", file, folder=folder))
    mesh.curators["hill"] = mesh.curators["new"] = (mesh.folder / "new.token").read_text().strip()
    return ends[-1]


scene.TwoSites.try_to_join = try_to_join
is_covered, _ = scene.move()
for end in ends:
    print("join exits with", end.returncode, end.stderr.strip())
sys.exit(is_covered and not any("gateway-1" in end.stderr for end in ends))
