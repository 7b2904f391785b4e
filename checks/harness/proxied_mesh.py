"""A mesh whose nodes all have the address NAME.invalid:443, which only proxies can resolve. The lab `hill` has a proxy of its own."""

import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

from .launcher import Ended
from .manual_mesh import founded
from .operated_mesh import OperatedMesh
from .proxies import ConnectProxy

PASSWORD = "s3cr@t"


def public(name: str) -> str:
    return f"{name}.invalid:443"


@contextmanager
def through(proxy: str, **more: str) -> Iterator[None]:
    """For the programs that are started meanwhile."""
    with patch.dict(os.environ, {"https_proxy": "", "no_proxy": "", "NO_PROXY": "", "HTTPS_PROXY": proxy, "http_proxy": "", **more}):
        yield


class ProxiedMesh(OperatedMesh):
    def found(self) -> None:
        names = ["registrar", *self.replicas, "regional-0", "regional-1", "leaf-0", "leaf-1", "gateway-0"]
        real = {name: self.at(7000 + place) for place, name in enumerate(names)}
        hosts = {f"{name}.invalid": address for name, address in real.items()}
        self.inner, self.proxy = ConnectProxy(hosts), ConnectProxy(hosts, f"hill:{PASSWORD}")
        self.way_out = f"http://hill:{PASSWORD.replace('@', '%40')}@{self.proxy.address}"
        self.directory, self.leaves = [public(name) for name in self.replicas], [public("leaf-0"), public("leaf-1")]
        with through(self.inner.address):
            self.admin("init", "--registrar", public("registrar"), "--directory", ",".join(self.directory))
            for slot, name in enumerate(self.replicas):
                self.configure(name, "directory", slot=slot, listen=real[name])
            for name in names[-5:-1]:
                self.configure(name, "aggregator", tier=name[:-2], region="europe", listen=real[name], address=public(name))
            self.configure("gateway-0", "gateway", http_listen=real["gateway-0"])
            self.admin("certify", "gateway", "gateway-0", "--host", "gateway-0.invalid", "--out", keys := self.folder / "https")
            with open(self.folder / "gateway-0/node.toml", "a") as file:
                file.write(f"tls = {{ certificate = '{keys}/node.pem', key = '{keys}/node.key' }}\n")
            self.start(*names)
            self.until_healthy(*self.replicas)
            self.token = self.admin("add-researcher", "ada")

    def search_file(self, file: object, port: int = 443) -> Ended:
        return self.run("search", file, "--url", f"https://gateway-0.invalid:{port}", "--token", self.token, "--ca", "https/authority.pem",
                        "--deadline-ms", 5000)

    def logged(self, node: str, words: str) -> list[Any]:
        return [json.loads(line) for line in self.log(node).splitlines() if words in line]


@contextmanager
def proxied() -> Iterator[ProxiedMesh]:
    with founded(ProxiedMesh) as mesh, through(mesh.way_out):
        yield mesh
