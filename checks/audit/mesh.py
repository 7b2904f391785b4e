"""A mesh as an outsider has it: `spectramesh up`, and what mesh.json says."""

import signal
import time
from pathlib import Path

from ..harness.launcher import NamedMesh
from ..harness.nodes import all_well, configure_tls
from ..harness.processes import is_gone, send_signal

RECOVERY_SECONDS = 5


class Mesh(NamedMesh):
    def __init__(self, binary, folder, flags):
        super().__init__(binary, Path(folder), Path(folder))
        self.launch(flags)
        self.file = self.await_layout()
        self.labs = {lab["name"]: lab for lab in self.file["labs"]}
        self.gateways = {node["name"]: node["status_url"] for node in self.file["nodes"]
                         if node["role"] == "gateway"}

    def speak_tls(self):
        """Restarts the gateways with TLS, which off loopback they always speak."""
        for name in self.gateways:
            self.kill(name)
            configure_tls(self.nodes[name])
            self.start(name)
            self.gateways[name] = self.nodes[name]["status_url"]
        all_well([self.nodes[name] for name in self.gateways], 60, timeout=5)
        time.sleep(RECOVERY_SECONDS)

    def deposit_urls(self, lab):
        return self.labs[lab].get("deposit_urls") or [self.labs[lab]["deposit_url"]]

    def is_alive(self, name):
        return not is_gone(self.nodes[name]["pid"])

    def signal(self, name, number):
        if self.is_alive(name):
            send_signal(self.nodes[name]["pid"], number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        while self.is_alive(name):
            time.sleep(0.01)

    def start(self, name):
        self.children[name] = self.spawn(self.nodes[name]["argv"], name)
        self.nodes[name]["pid"] = self.children[name].pid

    def stop(self):
        for name in self.nodes:
            self.kill(name)
        super().stop()
