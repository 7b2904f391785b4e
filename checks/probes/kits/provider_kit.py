"""A made-up OpenID provider on loopback, and a mesh whose registrar uses it. Each probe makes it answer as one real provider does."""
import base64
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from checks.harness.client import call
from checks.harness.machine import BINARY
from checks.harness.ports import free_address
from checks.harness.scene import staged
from checks.harness.verdict import need, unstaged, until

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def packed(part):
    return base64.urlsafe_b64encode(part if isinstance(part, bytes) else json.dumps(part).encode()).rstrip(b"=").decode()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        form = parse_qs(self.rfile.read(int(self.headers.get("content-length", 0))).decode())
        status, body = self.server.answer(self.path, {name: values[0] for name, values in form.items()})
        body = b"" if body is None else json.dumps(body).encode()
        self.send_response(status)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET

    def log_message(self, *_):
        pass


class Provider(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.issuer, self.key = f"http://127.0.0.1:{self.server_port}", rsa.generate_private_key(65537, 2048)
        self.claims = {}
        """Of whoever logs in next."""
        self.beside_the_code = {}
        self.replies = {}
        """By path, in place of the usual ones."""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def id_token(self, client):
        now = int(time.time())
        text = packed({"alg": "RS256", "kid": "1"}) + "." + packed({"iss": self.issuer, "aud": client, "iat": now, "exp": now + 300, **self.claims})
        return text + "." + packed(self.key.sign(text.encode(), padding.PKCS1v15(), hashes.SHA256()))

    def answer(self, path, form):
        if path in self.replies:
            return self.replies[path]
        names = {"device_authorization_endpoint": "/device", "token_endpoint": "/token", "jwks_uri": "/keys", "userinfo_endpoint": "/userinfo"}
        modulus = self.key.public_key().public_numbers().n.to_bytes(256, "big")
        return 200, {
            "/.well-known/openid-configuration": lambda: {"issuer": self.issuer, **{name: self.issuer + at for name, at in names.items()}},
            "/device": lambda: {
                "device_code": "d",
                "user_code": "CODE",
                "verification_uri": self.issuer + "/enter",
                "expires_in": 600,
                "interval": 1,
                **self.beside_the_code,
            },
            "/token": lambda: {"token_type": "Bearer", "access_token": "a", "id_token": self.id_token(form["client_id"])},
            "/keys": lambda: {"keys": [{"kty": "RSA", "use": "sig", "kid": "1", "n": packed(modulus), "e": "AQAB"}]},
            "/userinfo": lambda: {name: value for name, value in self.claims.items() if name in ("sub", "email", "email_verified", "hd")},
        }[path]()


class Consortium:
    def __init__(self, mesh, scratch):
        self.mesh, self.scratch, self.provider, self.address, self.registrar = mesh, scratch, Provider(), free_address(), None

    def start_registrar(self, client="mesh", more=""):
        """`more` continues the table [provider]."""
        if self.registrar:
            self.registrar.terminate(), self.registrar.wait()
        (self.mesh.folder / "login.toml").write_text(
            f'listen = "{self.address}"\ngateways = {json.dumps(self.mesh.layout["gateways"])}\n'
            f'[provider]\nissuer = "{self.provider.issuer}"\nclient_id = "{client}"\n{more}'
        )
        self.registrar = self.mesh.spawn([BINARY, "admin", "serve", "--listen", "127.0.0.1:0", "--mesh", self.mesh.folder])
        until("the login service listens", lambda: call(f"http://{self.address}/")[0] == 404)

    def list_people(self, *rows, flags=()):
        """A row has a name, an address and groups."""
        (sheet := self.scratch / "people.csv").write_text("name,email,groups\n" + "".join(row + "\n" for row in rows))
        done = self.mesh.run("admin", "add-researchers", sheet, "--login", *flags)
        need(f"the sheet is taken: {done.stderr}", done.returncode == 0)

    def log_in(self, **claims):
        """The name under which they got a token, or None."""
        self.provider.claims = claims
        home = {"XDG_CONFIG_HOME": tempfile.mkdtemp(dir=self.scratch)}
        done = subprocess.run([BINARY, "login", f"http://{self.address}"], env={**os.environ, **home}, capture_output=True, text=True, timeout=120)
        self.said = done.stdout.split(" until ")[0] if done.returncode == 0 else done.stderr.splitlines()[-1]
        print(f"{claims}:\n  {self.said}")
        return self.said.split()[-1] if done.returncode == 0 else None


@contextmanager
def consortium():
    with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
        yield Consortium(mesh, Path(scratch))
