"""P41. "A node also gets a new key if you correct or change its host's name. The command then says how to revoke the old key."

A replica's `host` is changed in the description, after the folders were copied and deleted as told. With `control`, the machine has a `name`.
"""

import random
import shutil
import sys
import tempfile
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.verdict import need

NET = f"127.38.{random.randrange(256)}"

with tempfile.TemporaryDirectory() as folder:
    for host in (3, 4):
        own = "".join(f'[[machine]]\nhost = "{NET}.{n}"\nregion = "europe"\nroles = ["regional", "leaf", "gateway"]\n' for n in (1, 2))
        last = f'[[machine]]\nhost = "{NET}.{host}"\n' + 'name = "m2"\n' * ("control" in sys.argv)
        Path(folder, "mesh.toml").write_text(f'registrar = "{NET}.9"\nreplicas = 3\n{own}{last}')
        done = run("admin", "found", "mesh.toml", "--mesh", "admin", cwd=folder)
        need(done.stderr, done.returncode == 0)
        shutil.rmtree(Path(folder, "machines"))
    print(done.stdout, done.stderr)
    sys.exit("revoke-certificate" not in done.stdout + done.stderr)
