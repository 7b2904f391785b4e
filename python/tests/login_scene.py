"""A mesh whose registrar offers logins, a real provider on loopback, and researchers who go through its forms."""

import contextlib
import json
import os
import re
import socket
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

from conftest import BINARY, eventually, running

SECRET = "a secret: 100% +&/"
USUAL_CLIENT = f'client_id = "mesh"\nclient_secret = "{SECRET}"'


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Service:
    """A process that says when it is listening."""

    def __init__(self, log):
        self.log, self.process = log, None

    def start(self, *argv):
        self.stop()
        with self.log.open("w") as log:
            self.process = subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log)
        eventually(lambda: "listening" in self.log.read_text() or self.process.poll() is not None, f"{self.log.stem} listens")
        assert self.process.poll() is None, self.log.read_text()

    def stop(self):
        if self.process:
            self.process.terminate()
            self.process.wait()


class Browser:
    """Submits the first form of each page."""

    def __init__(self, url):
        self.opener = urllib.request.build_opener(urllib.request.HTTPCookieProcessor())
        self.open(url)

    def open(self, url, fields=None):
        with self.opener.open(url, fields and urllib.parse.urlencode(fields).encode()) as reply:
            self.url, self.page = reply.url, reply.read().decode()

    def submit(self, **typed):
        action = re.search(r'<form[^>]* action="([^"]+)"', self.page)[1]
        hidden = dict(re.findall(r'<input type="hidden" name="([^"]+)" value="([^"]*)"', self.page))
        self.open(urllib.parse.urljoin(self.url, action), hidden | typed)


class Attempt:
    """A run of `spectramesh login`, which has shown its code."""

    def __init__(self, process):
        self.process = process
        line = process.stderr.readline()
        found = re.search(r"open (\S+) and enter the code (\S+)", line)
        assert found, line
        self.page, self.code = found.groups()

    def answer(self, subject):
        """With no subject, the person aborts."""
        browser = Browser(self.page)
        browser.submit(user_code=self.code)
        if subject is None:
            browser.submit(abort="yes")
            return self
        browser.submit()
        browser.submit(login=subject, password="any")
        browser.submit()
        assert "Sign-in Success" in browser.page
        return self

    def outcome(self, status):
        said = "".join(self.process.communicate(timeout=200))
        assert self.process.returncode == status, said
        return said


class Consortium:
    def __init__(self, folder, stack):
        self.folder, self.accounts = folder, {}
        self.provider_port, self.login_port = free_port(), free_port()
        self.issuer, self.url = f"http://127.0.0.1:{self.provider_port}", f"http://127.0.0.1:{self.login_port}"
        self.provider, self.registrar = Service(folder / "provider.log"), Service(folder / "registrar.log")
        self.up = stack.enter_context(contextlib.ExitStack())
        stack.callback(self.provider.stop)
        stack.callback(self.registrar.stop)
        self.start_mesh()
        self.set_fault()
        self.start_provider()
        self.start_registrar()

    def start_mesh(self):
        (self.folder / "mesh/mesh.json").unlink(missing_ok=True)
        self.mesh = self.up.enter_context(running(self.folder / "mesh", "--labs", "1", "--spectra-per-lab", "200"))

    def start_provider(self):
        script = Path(__file__).parent / "provider/provider.mjs"
        self.provider.start("node", script, os.environ["PROVIDER_PACKAGES"], self.provider_port, self.folder / "control.json")

    def start_registrar(self, client=USUAL_CLIENT, tls=""):
        (self.mesh.folder / "login.toml").write_text(f"""
            listen = "127.0.0.1:{self.login_port}"
            gateways = {json.dumps(self.mesh.manifest["gateways"])}
            days = 3
            {tls}
            [provider]
            issuer = "{self.issuer}"
            scopes = ["email", "groups"]
            {client}
            [admit]
            claim = "groups"
            value = "proteomics"
            groups = ["guests"]
        """)
        self.registrar.start(*self.mesh.command("admin", "serve", "--listen", "127.0.0.1:0"))

    def set_fault(self, **fault):
        (draft := self.folder / "draft.json").write_text(json.dumps({"accounts": self.accounts, "fault": fault}))
        draft.replace(self.folder / "control.json")

    def account(self, subject, email, *groups, verified=True):
        self.accounts[subject] = {"email": email, "email_verified": verified, "groups": groups}
        self.set_fault()
        return subject

    def list_people(self, rows, *flags, status=0):
        (sheet := self.folder / "people.csv").write_text("name,email,groups,expires\n" + rows + "\n")
        done = self.mesh.run("admin", "add-researchers", sheet, "--login", *flags, status=status)
        return done.stdout + done.stderr

    def researchers(self):
        return {one["name"]: one for one in self.mesh.json("admin", "researchers")["researchers"]}

    def home_of(self, user):
        return self.folder / "homes" / user

    def spawn(self, user, *arguments):
        kept = {name: value for name, value in os.environ.items() if not name.startswith(("SPECTRAMESH_", "XDG_"))}
        environment = kept | {"HOME": str(self.home_of(user))}
        return subprocess.Popen([BINARY, *map(str, arguments)], env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run_as(self, user, *arguments, status=0):
        process = self.spawn(user, *arguments)
        said = "".join(process.communicate(timeout=200))
        assert process.returncode == status, said
        return said.strip()

    def begin(self, user, *flags):
        return Attempt(self.spawn(user, "login", self.url, *flags))

    def log_in(self, subject):
        """The token."""
        assert "warning" not in self.begin(subject).answer(subject).outcome(0)
        return self.run_as(subject, "login", "--print", "token")

    def refusal_of(self, subject):
        return self.begin(subject).answer(subject).outcome(1)

    def accepts(self, token):
        return self.mesh.get("/v1/peptides?peptide=PEPTIDEK", token)[0] != 401

    def await_gateway(self):
        """Until it has read all that the administrator has done so far."""
        token = self.mesh.run("admin", "add-researcher", "marker", "--replace").stdout.strip()
        eventually(lambda: self.accepts(token), "the gateway knows a later token")
