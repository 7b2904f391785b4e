"""P37. "A flag that cannot be obeyed is an error", and a lab's summary goes "to none with `withhold_summary`".

A member gets a new invitation with `--host`, and joins on its old folder with flags that it had not given before. With `control` it gave them both times.
"""

import sys
import tomllib

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

FLAGS = ["--withhold-summary", "--allow-leaf", "leaf-0"]

with founded(OperatedMesh) as mesh:
    mesh.join("hill", "hill", *FLAGS * ("control" in sys.argv))
    mesh.deposit("hill", 1)
    mesh.admin("invite", "hill", "--contact", "hill@example.org", "--host", mesh.host)
    listen = mesh.http["hill"] if "control" in sys.argv else mesh.new_address()
    done = mesh.run("join", "hill.invitation", "--dir", "hill", "--no-start", "--listen", listen, *FLAGS)
    lab = tomllib.loads((mesh.folder / "hill/node.toml").read_text())["role"]["lab"]
    obeyed = {"--listen": lab["http_listen"] == listen, "--withhold-summary": lab["withhold_summary"], "--allow-leaf": "allowed_leaves" in lab}
    ignored = [flag for flag, is_obeyed in obeyed.items() if not is_obeyed and flag not in done.stdout + done.stderr]
    print("join exits with", done.returncode, done.stdout, done.stderr, "\nneither obeyed nor named:", ignored)
    sys.exit(done.returncode == 0 and bool(ignored))
