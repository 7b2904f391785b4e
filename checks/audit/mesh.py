"""A mesh as an outsider has it: `spectramesh up`, and what mesh.json says."""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from . import wire

RECOVERY_SECONDS = 5


class Mesh:
    def __init__(self, binary, folder, flags):
        self.binary, self.folder = str(binary), Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        described = self.folder / "mesh" / "mesh.json"
        described.unlink(missing_ok=True)
        self.children = {}
        self.launcher = self.spawn([self.binary, "up", "--dir", described.parent, *flags], "up")
        while not described.exists():
            if self.launcher.poll() is not None:
                raise SystemExit(f"the mesh did not start: see {self.folder}/up.log")
            time.sleep(0.1)
        self.file = json.loads(described.read_text())
        self.nodes = {node["name"]: node for node in self.file["nodes"]}
        self.labs = {lab["name"]: lab for lab in self.file["labs"]}
        self.gateways = {node["name"]: node["status_url"] for node in self.file["nodes"]
                         if node["role"] == "gateway"}

    def speak_tls(self):
        """Restarts the gateways with TLS, which off loopback they always speak."""
        for name, url in self.gateways.items():
            config = Path(self.nodes[name]["argv"][-1])
            files = re.findall(r"(?m)^(?:certificate|key) = .*\n", config.read_text())
            self.kill(name)
            config.write_text("".join([config.read_text(), "\n[role.gateway.tls]\n", *files]))
            self.start(name)
            self.gateways[name] = self.nodes[name]["status_url"] = url.replace("http:", "https:")
        give_up = time.monotonic() + 60
        for url in self.gateways.values():
            while wire.exchange(url, wire.message("GET", "/healthz"), 5, time.time)["status"] != 200:
                if time.monotonic() > give_up:
                    raise SystemExit(f"{url} did not come back with TLS: see {self.folder}")
                time.sleep(0.1)
        time.sleep(RECOVERY_SECONDS)

    def spawn(self, argv, name):
        # Python ignores SIGXFSZ. Nodes inherit that, so a file size limit reads as a failed write.
        # In our process group, the kernel would wake paused nodes if the shell that ran us ended.
        with open(self.folder / f"{name}.log", "ab") as log:
            return subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                    restore_signals=False, start_new_session=True)

    def named(self, role, lab=None):
        return [name for name, node in self.nodes.items()
                if node["role"] == role and lab in (None, node.get("lab"))]

    def deposit_urls(self, lab):
        return self.labs[lab].get("deposit_urls") or [self.labs[lab]["deposit_url"]]

    def is_alive(self, name):
        try:
            stat = Path(f"/proc/{self.nodes[name]['pid']}/stat").read_text()
        except OSError:
            return False
        state, *_, threads = stat.rpartition(")")[2].split()[:18]
        return state != "Z" or int(threads) > 1

    def signal(self, name, number):
        if self.is_alive(name):
            os.kill(self.nodes[name]["pid"], number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        while self.is_alive(name):
            time.sleep(0.01)

    def start(self, name):
        self.children[name] = self.spawn(self.nodes[name]["argv"], name)
        self.nodes[name]["pid"] = self.children[name].pid

    def command(self, *words):
        return subprocess.run([self.binary, *words, "--mesh", self.folder / "mesh"],
                              capture_output=True, text=True, timeout=60)

    def stop(self):
        for name in self.nodes:
            self.kill(name)
        self.launcher.terminate()
        self.launcher.wait()
