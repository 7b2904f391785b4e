"""A mesh that is set up as deploy/README.md says, on one loopback address of its own."""
import json, os, random, shutil, signal, subprocess, sys, tempfile, time
from contextlib import contextmanager, suppress
from pathlib import Path
sys.dont_write_bytecode = True
from checks.probes.kits.client_kit import BINARY, library, need, peptide_number, spectrum_of, within
from checks.probes.kits.scene import call, until


class OperatedMesh:
    def __init__(self, folder, binary=BINARY, replicas=3):
        self.folder, self.binary, self.host = folder, binary, f"127.37.{random.randrange(256)}.{random.randrange(1, 255)}"
        self.admin_folder, self.running, self.http, self.curators, self.next_port = folder / "admin", {}, {}, {}, 7500
        self.replicas = [f"directory-{slot}" for slot in range(replicas)]
        self.directory, self.leaves = [self.at(7100 + slot) for slot in range(replicas)], [self.at(7300), self.at(7301)]

    def at(self, port):
        return f"{self.host}:{port}"

    def new_address(self):
        self.next_port += 1
        return self.at(self.next_port)

    def run(self, *arguments):
        return subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, cwd=self.folder,
                              env=os.environ | {"SPECTRAMESH_MESH": str(self.admin_folder)})

    def admin(self, *arguments):
        done = self.run("admin", *arguments)
        need(f"admin {arguments}: {done.stderr}", done.returncode == 0)
        return done.stdout.strip()

    def configure(self, name, role, certified_as=None, **settings):
        home = self.folder / name
        self.admin("certify", role, certified_as or name, "--out", home)
        self.http[name] = settings.get("http_listen") or settings.setdefault("status_listen", self.new_address())
        lines = lambda table: "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        (home / "node.toml").write_text(
            lines({"data_dir": f"{home}/data", "directory": self.directory, "registrar": self.at(7000)}) + "[net]\n"
            + lines({"authority": f"{home}/authority.pem", "certificate": f"{home}/node.pem", "key": f"{home}/node.key"}) + f"[role.{role}]\n" + lines(settings))

    def found(self):
        self.admin("init", "--registrar", self.at(7000), "--directory", ",".join(self.directory))
        regionals = [self.at(7200), self.at(7201)]
        for slot, name in enumerate(self.replicas):
            self.configure(name, "directory", slot=slot, listen=self.directory[slot])
        for n in (0, 1):
            self.configure(f"regional-{n}", "aggregator", listen=regionals[n])
            self.configure(f"leaf-{n}", "aggregator", listen=self.leaves[n], parents=regionals)
            self.configure(f"gateway-{n}", "gateway", http_listen=self.at(7400 + n), aggregators=regionals)
        self.start("registrar", *self.http)
        self.until_healthy(*self.replicas)
        self.token = self.admin("add-researcher", "ada")

    def start(self, *names):
        for name in names:
            arguments = ["admin", "serve", "--mesh", self.admin_folder, "--listen", self.at(7000)] if name == "registrar" else ["node", "--config", self.folder / name / "node.toml"]
            with open(self.folder / f"{name}.log", "a") as log:
                self.running[name] = subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log)

    def stop(self, *names, how=signal.SIGTERM):
        for name in names:
            self.running[name].send_signal(how)
            self.running[name].send_signal(signal.SIGCONT)
        for name in names:
            self.running.pop(name).wait()

    def health(self, name):
        return call(f"http://{self.http[name]}/healthz", timeout=3)[0]

    def until_healthy(self, *names):
        until(f"{names} are healthy", lambda: all(self.health(name) == 200 for name in names))

    def invite(self, lab, node=None):
        self.admin("invite", lab, "--node", node or lab, "--contact", f"{lab}@example.org", "--leaf", self.leaves[0], "--leaf", self.leaves[1])

    def try_to_join(self, node, *flags, folder=None):
        folder = folder or node
        self.http.setdefault(folder, self.new_address())
        done = self.run("join", f"{node}.invitation", "--dir", folder, "--listen", self.http[folder], "--no-start", *flags)
        if "shown only now" in done.stdout:
            self.curators[folder] = done.stdout.split()[-1]
        return done

    def join(self, lab, node=None, *flags, start=True):
        self.invite(lab, node := node or lab)
        until(f"{node} joins", lambda: self.try_to_join(node, *flags).returncode == 0)
        if start:
            self.start(node)

    def at_lab(self, node, path, body=None, method=None):
        return call(f"http://{self.http[node]}{path}", self.curators[node], body, method)

    def try_to_deposit(self, node, number):
        return self.at_lab(node, f"/v1/deposits?name=run-{number}.mgf", library([number]).encode())

    def deposit(self, node, number):
        return until(f"{node} takes a deposit", lambda: (reply := self.try_to_deposit(node, number))[0] in (200, 201) and reply[1])

    def search(self, numbers, gateway=0, token=None):
        """(status, coverage, {number: [(lab, deposit)]})"""
        body = json.dumps({"spectra": [spectrum_of(peptide_number(number)) for number in numbers], "deadline_ms": 2000}).encode()
        status, answer = call(f"http://{self.http[f'gateway-{gateway}']}/v1/search", token or self.token, body, timeout=5)
        if status != 200:
            return status, {}, {}
        hits = {number: [(hit["lab"], hit["deposit"]) for hit in result["hits"] if hit["peptide"] == peptide_number(number)] for number, result in zip(numbers, answer["results"])}
        return answer["status"], {part: answer["coverage"].get(part) for part in ("covered", "missing", "retired")}, hits

    def back_up(self, name="backup"):
        shutil.copytree(self.folder / "directory-0/data", self.folder / name / "directory")
        shutil.copytree(self.admin_folder, self.folder / name / "admin")

    def restore_directory(self, name="backup"):
        self.stop(*self.replicas)
        for replica in self.replicas:
            shutil.rmtree(self.folder / replica / "data")
            shutil.copytree(self.folder / name / "directory", self.folder / replica / "data")
        self.start(*self.replicas)
        self.until_healthy(*self.replicas)

    def restore_admin_folder(self, name="backup"):
        self.stop("registrar")
        shutil.rmtree(self.admin_folder)
        shutil.copytree(self.folder / name / "admin", self.admin_folder)
        self.start("registrar")


@contextmanager
def operated(**options):
    with tempfile.TemporaryDirectory() as folder:
        mesh = OperatedMesh(Path(folder), **options)
        try:
            mesh.found()
            yield mesh
        finally:
            mesh.stop(*mesh.running, how=signal.SIGKILL)
            if keep := os.environ.get("KEEP_LOGS"):
                os.makedirs(keep, exist_ok=True)
                for log in mesh.folder.glob("*.log"):
                    shutil.copy(log, keep)
