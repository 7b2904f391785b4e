"""One node, as mesh.json describes it: its settings, its health, its metrics and its size."""

import json
import os
import re
import signal
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from .client import text_at
from .processes import memory_mb, send_signal
from .verdict import until

Node = dict[str, Any]


def config_path(node: Node) -> Path:
    return Path(node["argv"][node["argv"].index("--config") + 1])


def config(node: Node) -> dict[str, Any]:
    return tomllib.loads(config_path(node).read_text())


def line_of(key: str) -> re.Pattern[str]:
    """A list may take several lines."""
    return re.compile(rf"^{key} = (\[[^\]]*\]|.*)$", re.MULTILINE)


def toml_lines(settings: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


def setting(node: Node, key: str) -> Any:
    """In whichever table it stands."""
    found = line_of(key).search(config_path(node).read_text())
    assert found, key
    return tomllib.loads(found[0])[key]


def configure(node: Node, key: str, value: object) -> None:
    text, count = line_of(key).subn(f"{key} = {json.dumps(value)}", config_path(node).read_text())
    assert count == 1, key
    config_path(node).write_text(text)


def replace_in_config(node: Node, old: str, new: str) -> None:
    text = config_path(node).read_text()
    assert old in text, (old, text)
    config_path(node).write_text(text.replace(old, new))


def configure_tls(gateway: Node) -> None:
    """From its next start it speaks TLS, as it always does off loopback."""
    table = "\n[role.gateway.tls]\n" + toml_lines({key: setting(gateway, key) for key in ("certificate", "key")})
    config_path(gateway).write_text(config_path(gateway).read_text() + table)
    gateway["status_url"] = url(gateway).replace("http:", "https:")


def url(node: Node) -> str:
    return str(node["status_url"])


def health(node: Node, path: str = "/healthz", timeout: float = 3) -> tuple[int, str]:
    return text_at(url(node) + path, timeout)


def is_well(node: Node, timeout: float = 2) -> bool:
    return health(node, timeout=timeout)[0] == 200


def until_healthy(*nodes: Node) -> None:
    """One after the other."""
    for node in nodes:
        all_well([node], timeout=3)


def all_well(nodes: Sequence[Node], seconds: float = 40, timeout: float = 2) -> None:
    """Until all are healthy at once."""
    until(f"{[node['name'] for node in nodes]} are healthy", lambda: all(is_well(node, timeout) for node in nodes), seconds)


def metric(node: Node, name: str, timeout: float = 3) -> float | None:
    found = re.search(rf"^spectramesh_{name} (\S+)$", health(node, "/metrics", timeout)[1], re.MULTILINE)
    return float(found[1]) if found else None


def directory_metric(replica: Node, name: str, timeout: float = 2) -> int:
    return int(metric(replica, f"directory_{name}", timeout) or 0)


def leader_of(replicas: Iterable[Node], timeout: float = 2) -> Node:
    return until("a leader", lambda: next((node for node in replicas if directory_metric(node, "leading", timeout)), None))


def witness_of(replica: Node) -> Path:
    """The file in the machine's memory that a running replica has open. A reboot would delete it."""
    files = (Path(os.path.realpath(link)) for link in Path(f"/proc/{replica['pid']}/fd").iterdir())
    return next(path for path in files if path.parent.name.startswith("spectramesh-witnesses"))


def resident_mb(node: Node) -> int:
    return memory_mb(node["pid"])


def disk_mb(node: Node) -> int:
    total = 0
    for path in Path(node["data_dir"]).rglob("*"):
        with suppress(OSError):
            total += path.stat().st_size
    return total >> 20


@contextmanager
def paused(*nodes: Node) -> Iterator[None]:
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            send_signal(node["pid"], signal.SIGCONT)
