"""What researchers, curators and the administrator do in a scene."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .client import Reply, call
from .launcher import Ended, Process, run
from .machine import BINARY
from .nodes import Node, url
from .ports import free_addresses
from .scene import Scene
from .spectra import candidates, noise, queries, spectrum_of
from .verdict import Found, until, within

Row = dict[str, Any]


def hits_of(mesh: Scene, peptide: str) -> list[Row]:
    status, answer = mesh.search([spectrum_of(peptide)], deadline_ms=3000)
    return [hit for hit in answer["results"][0]["hits"] if hit["peptide"] == peptide] if status == 200 else []


def await_count(mesh: Scene, lab: str, count: int) -> None:
    """Until every gateway covers the lab with so many deposits."""
    body = json.dumps({"spectra": [spectrum_of("PEPTLDEK")]}).encode()

    def count_at(gateway: str) -> object:
        return (call(gateway + "/v1/search", mesh.token(0), body)[1] or {}).get("coverage", {}).get("covered", {}).get(lab)
    until(f"{lab} is covered with {count} deposits", lambda: set(map(count_at, mesh.layout["gateways"])) == {count})


def await_complete(mesh: Scene, seconds: float = 60) -> None:
    until("an answer is complete", lambda: (reply := mesh.search(noise(5)))[0] == 200 and reply[1]["status"] == "complete", seconds)


def fill(mesh: Scene, entries: int = 20) -> None:
    """Gives every lab a small library that every one of `queries` concerns, and waits until a search covers them all."""
    def deposit_at(lab: int) -> None:
        until("a deposit is taken", lambda: mesh.deposit(lab, candidates(entries, lab)) == 201)

    def is_ready() -> bool:
        status, answer = mesh.search(queries(1))
        return bool(status == 200 and answer["status"] == "complete" and min(answer["coverage"]["covered"].values()) > 0)

    for lab in range(len(mesh.layout["labs"])):
        deposit_at(lab)
    until("every deposit is searched", is_ready)


def at_node(mesh: Scene, node: Node, path: str, body: bytes | None = None, method: str | None = None, timeout: float = 30) -> Reply:
    token = next(lab["token"] for lab in mesh.layout["labs"] if lab["name"] == node["lab"])
    return call(url(node) + path, token, body, method, timeout)


def listed(mesh: Scene, lab: int = 0, node: int = 0) -> list[Row]:
    """The rows of one node's list of deposits, or none."""
    about = mesh.layout["labs"][lab]
    status, body = call(about.get("deposit_urls", [about["deposit_url"]])[node] + "/v1/deposits", about["token"], timeout=3)
    return list(body["deposits"]) if status == 200 else []


def command(mesh: Scene, *arguments: object, **options: Any) -> Process:
    """Runs beside the probe."""
    return mesh.spawn([BINARY, *arguments, "--mesh", mesh.folder], **{"text": True, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, **options})


def is_recorded(mesh: Scene, *removal: object) -> bool:
    """Returns as soon as the command says so. It then goes on waiting for the gateways, which must not lengthen a probe's fault."""
    said = command(mesh, "admin", *removal, stderr=subprocess.DEVNULL).stdout
    return bool(said and said.readline())


def start_watch(mesh: Scene, folder: Path | str, log: Path | str, *flags: object, lab: int = 0, **options: Any) -> Process:
    with open(log, "a") as output:
        return command(mesh, "lab", "watch", folder, "--lab", f"lab-{lab:04}", *flags, stdout=output, **options)


def held(folder: Path | str) -> list[str]:
    """The files for which `lab watch` waits for an answer."""
    done = run("lab", "approve", folder, "--json")
    return [row["file"] for row in json.loads(done.stdout)["held"] if not row["answer"]] if done.returncode == 0 else []


def answering(seconds: float, test: Callable[[], Found], *files: Path) -> Found:
    """Like `within`, with a curator who approves these files whenever they are held, and no others."""
    def look() -> Found:
        for file in files:
            if file.name in held(file.parent):
                subprocess.run([BINARY, "lab", "approve", file.parent, file.name], stdout=subprocess.DEVNULL)
        return test()
    return within(seconds, look)


def admin(folder: Path | str, *arguments: object) -> Ended:
    return run("admin", *arguments, "--mesh", folder)


def join_lab(mesh: Scene, name: str, scratch: Path) -> Callable[[str], object]:
    """Lets a new lab join, as the guide says, and gives a function that deposits a text there."""
    registrar, listen = free_addresses(2)
    mesh.spawn([BINARY, "admin", "serve", "--listen", registrar, "--mesh", mesh.folder])
    run("admin", "invite", name, "--contact", "ada@hill.example", "--registrar", registrar, "--mesh", mesh.folder, cwd=scratch)
    join = ["join", scratch / f"{name}.invitation", "--dir", scratch / name, "--listen", listen]
    token = until("the lab joins", lambda: done.stdout if (done := run(*join, "--no-start")).returncode == 0 else "").split()[-1]
    mesh.spawn([BINARY, *join])
    return lambda text: until("the new lab deposits", lambda: call(f"http://{listen}/v1/deposits?name=a.mgf", token, text.encode())[0] in (200, 201))
