"""O10, whose fix is to keep a token that is typed for a name from being stored and shown.

`admin add-researcher TOKEN` with a curator's token succeeds. The log hides it, but the directory keeps it, `admin researchers` prints it, and it
still works. With `control`, a name is given."""
import sys

from checks.harness.scene import staged
from checks.harness.verdict import need

CONTROL = "control" in sys.argv

with staged("--labs", 1) as mesh:
    token = mesh.layout["labs"][0]["token"]
    mesh.run("admin", "add-researcher", "ada" if CONTROL else token)
    need("the token works", mesh.at_lab(0, "/v1/deposits")[0] == 200)
    sys.exit(token in mesh.run("admin", "researchers").stdout)
