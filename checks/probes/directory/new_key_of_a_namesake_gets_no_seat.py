"""Contract 7: "a power cut that loses nothing still heals with no operator". removals.md: "A new certificate takes over the seat of its name".

A gateway and an aggregator bear their machine's name. Each is stopped, certified again and started on its own disk, as guide/operating.md says. Then the
power fails. With `overlap` their names differ, but each new key starts before the old one stops. With `control` the names differ, and nothing overlaps."""
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

NAME = None if sys.argv[1:] else "server"


class SmallMesh(OperatedMesh):
    def found(self):
        self.admin("init", "--registrar", self.registrar, "--directory", ",".join(self.directory))
        for slot, name in enumerate(self.replicas):
            self.configure(name, "directory", slot=slot, listen=self.directory[slot])
        self.configure("leaf-0", "aggregator", NAME, listen=self.leaves[0])
        self.configure("gateway-0", "gateway", NAME, http_listen=self.at(7400), aggregators=self.leaves)
        self.start("registrar", *self.http)
        self.until_healthy(*self.replicas)
        self.token = self.admin("add-researcher", "ada")


with founded(SmallMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(6)
    for kind, role, settings in (("gateway", "gateway", {"http_listen": mesh.at(7401), "aggregators": mesh.leaves}),
                                 ("leaf", "aggregator", {"listen": mesh.leaves[1]})):
        if overlaps := "overlap" in sys.argv:
            mesh.configure(f"{kind}-1", role, f"{kind}-0", **settings)
            mesh.start(f"{kind}-1")
            time.sleep(6)
        mesh.stop(f"{kind}-0")
        if not overlaps:
            mesh.admin("certify", role, NAME or f"{kind}-0", "--out", mesh.folder / kind)
            copy_folder(mesh.folder / kind, mesh.folder / f"{kind}-0", dirs_exist_ok=True)
            mesh.start(f"{kind}-0")
        time.sleep(6)
    if overlaps:
        mesh.admin("add-researcher", "bo")
        done = mesh.run("admin", "revoke-researcher", "bo")
        print("a removal exits with", done.returncode, done.stderr)
        sys.exit("too few" in done.stderr)
    running = list(mesh.running)
    mesh.kill_all()
    mesh.start(*running)
    heals = within(20, lambda: mesh.search([1])[2].get(1))
    print("holds" if heals else f"all nodes run, but a search gets {mesh.search([1])[0]}:\n{mesh.run('status').stdout}")
    sys.exit(not heals)
