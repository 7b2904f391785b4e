"""One node of a staged lab, and what `status --lab` and `lab doctor` say of it."""
import json
import os
import re
import subprocess
import time
import tomllib
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.nodes import config_path


class Patient:
    def __init__(self, mesh, node):
        self.mesh, self.node, self.file, self.lab = mesh, node, config_path(node), re.match(r"lab-\d+", node["name"])[0]
        self.settings, self.environment = tomllib.loads(self.file.read_text()), {}
        self.data = Path(self.settings["data_dir"])

    def set(self, **settings):
        """A setting that the file lacks goes under [role.lab]."""
        text = self.file.read_text()
        for key, value in settings.items():
            line = f"{key} = {json.dumps(value)}"
            text, found = re.subn(rf"(?m)^{key} = (\[[^\]]*\]|.*)$", line, text)
            text = text if found else text.replace("[role.lab]\n", f"[role.lab]\n{line}\n")
        self.file.write_text(text)

    def start(self, binary=BINARY):
        self.node["pid"] = self.mesh.spawn([binary, *self.node["argv"][1:]], env=os.environ | self.environment).pid

    def status(self, *flags):
        return self.mesh.run("status", "--lab", self.lab, *flags)

    def doctor(self, *flags):
        return subprocess.run([BINARY, "lab", "doctor", "--config", self.file, *flags], env=os.environ | self.environment, capture_output=True, text=True)

    def reads(self, command, *causes, searched=...):
        """Waits until the command finds exactly these causes, and gives the first finding."""
        end = time.monotonic() + 90
        while True:
            said = json.loads((outcome := command("--json")).stdout)
            found = said.get("findings")
            if found is not None and {it["cause"] for it in found} == set(causes) and searched in (..., said["searched"]):
                break
            assert time.monotonic() < end, f"{command.__name__} should find {causes}, and says {said}"
            time.sleep(0.5)
        assert (outcome.returncode, said["healthy"]) == ((2, False) if causes else (0, True)), outcome
        assert all(it["what"] and it["advice"] for it in found), found
        for it in found:
            print(f"  {self.lab}, {command.__name__}: {it['cause']}, {it['for_seconds']} s: {it['what']}", flush=True)
        return found and found[0]

    def both_read(self, *causes, searched):
        return [self.reads(command, *causes, searched=searched) for command in (self.status, self.doctor)]
