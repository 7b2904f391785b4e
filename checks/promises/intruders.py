"""Holders of tokens and keys. Each shows that its key works, has it revoked, and then keeps trying it until the run ends."""
import itertools
import shutil
import threading
import time

from ..harness.member import DIRECTORY, REPLICATION, Link, credentials
from . import data, member
from .wire import call


class Intruders:
    def __init__(self, mesh, record, shared):
        self.mesh, self.record, self.shared = mesh, record, shared
        self.guests, self.serials, self.digests = iter(mesh.guests), itertools.count(), {}
        self.is_eager = False
        # A lab of two nodes has the key of a third that never runs.
        self.robbed = [lab for lab, about in mesh.layout["labs"].items() if len(about["nodes"]) == 2]

    def keep_trying(self, key, node, attempt):
        """`attempt` gives whether the key worked, and how long to rest. The event is set once it has worked."""
        has_worked = threading.Event()

        def loop():
            while not self.shared.stop.value:
                began = time.time()
                worked, rest = attempt()
                if worked is not None:
                    self.record.note("trial", key=key, node=node, began=began, worked=worked)
                if worked:
                    has_worked.set()
                time.sleep(rest)

        threading.Thread(target=loop, daemon=True).start()
        return has_worked

    def over_a_link(self, address, key, service, act):
        """It keeps a connection for as long as it can, and is among the first at a port that opens."""
        links = []

        def attempt():
            try:
                links[:] = links or [Link(address, key, service, member.TIMEOUT)]
                return (worked := act(links[0])), 0.3 if worked else 0.03
            except ConnectionRefusedError:
                return None, 0.02
            except OSError:
                links.clear()
                return False, 0.4
        return attempt

    def token(self, order):
        guest = next(self.guests)
        body = data.batch_bytes([0], {})
        search = lambda url: (call(url, "POST", "/v1/search", guest["token"], body, timeout=3)["status"] == 200, 0.4)
        return "token", guest["name"], order, {name: lambda url=url: search(url) for name, url in self.mesh.layout["gateways"].items()}

    def lab_key(self, lab):
        """It reads the lab's records at every replica, and fetches the lab's first deposit from each of its nodes."""
        (name, folder), = self.mesh.spare_keys[lab].items()
        key = credentials(folder)
        fetch = lambda link: member.gives_file(link, self.digests[lab])
        attempts = {node: self.over_a_link(self.mesh.setting(node, "listen")[0], key, DIRECTORY, member.gives_records) for node in self.mesh.named("directory")}
        for node in self.mesh.layout["labs"][lab]["nodes"]:
            attempts[node] = self.over_a_link(self.mesh.setting(node, "peer_listen")[0], key, REPLICATION, fetch)
        return "lab's key", name, "revoke-certificate", attempts

    def administrator(self):
        """A deputy with a folder of its own, who makes tokens."""
        name = f"deputy-{next(self.serials)}"
        (folder := self.mesh.folder / name).mkdir()
        shutil.copy(self.mesh.folder / "mesh" / "admin.toml", folder)
        self.mesh.command("admin", "certify", "admin", name, "--out", folder / "admin")
        attempt = lambda: (self.mesh.command("admin", "add-researcher", f"friend-{next(self.serials)}", folder=folder).returncode == 0, 0.03 if self.is_eager else 0.5)
        return "administrator's key", name, "revoke-certificate", {"directory": attempt}

    def enter(self):
        """Starts one intruder of each kind. Gives the lab that was robbed, if any is left, and a function that revokes them all."""
        lab = self.robbed.pop(0) if self.robbed else None
        holders = [self.token("revoke-researcher"), self.token("add-researcher --replace"), self.administrator(), *[self.lab_key(lab) for lab in [lab] if lab]]
        give_up = time.time() + 15
        for has_worked in [self.keep_trying(key, node, attempt) for _, key, _, attempts in holders for node, attempt in attempts.items()]:
            has_worked.wait(max(0, give_up - time.time()))

        def revoke():
            for kind, key, order, _ in holders:
                began = time.time()
                self.record.note("revocation", kind=kind, key=key, began=began, done=self.mesh.command("admin", *order.split(), key).returncode in (0, 3), got=time.time())
        return lab, revoke
