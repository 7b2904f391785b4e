"""promises.md: "No earlier or failed write undoes a confirmed correction." "A deposit stays until its own lab withdraws it", and what was withdrawn stays
removed.

A request by plain HTTP is held up on its way, and its client gives up. The curator then makes a later change, which is confirmed.
Then the first request arrives. There are three scenes, and an argument picks one: `context`, `reading` and `revival`.
With `control` the held request has the optional header that the command would send.
"""
import json
import socket
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until

is_control = "control" in sys.argv


def hold(mesh, line, body, header):
    """Gives the function that delivers the rest."""
    lab = mesh.layout["labs"][0]
    host, port = lab["deposit_url"].removeprefix("http://").split(":")
    head = [f"{line} HTTP/1.1", "Host: lab", f"Authorization: Bearer {lab['token']}", f"Content-Length: {len(body)}", *[header] * is_control]
    request = "\r\n".join([*head, "", ""]).encode() + body

    def deliver():
        with socket.create_connection((host, int(port)), 20) as late:
            late.sendall(request)
            print(line, "arrives late, and gets", late.recv(12)[9:].decode())
        time.sleep(11)
    return deliver


def seen(mesh):
    removals = mesh.at_lab(0, "/v1/removals?confirmed=true")[1]
    return "SpectraMesh-Seen: {tag}/{deposits}/{kept}".format(**removals)


def context(mesh):
    deliver = hold(
        mesh,
        "PUT /v1/deposits/1/context",
        json.dumps({"tissue": "urine"}).encode(),
        f"SpectraMesh-Context-Version: {listed(mesh)[0].get('context_version', 0)}",
    )
    need("the correction is confirmed", command(mesh, "lab", "context", 1, "--tissue", "serum"))
    deliver()
    print("the context is", now := until("the list", lambda: listed(mesh))[0]["context"])
    return "serum" not in json.dumps(now)


def reading(mesh):
    sources = f"sources={'ab' * 32}&revision={listed(mesh)[0]['revision']}"
    need("a converted run is saved", mesh.at_lab(0, f"/v1/deposits?name=b.mgf&{sources}", library(range(101, 141)).encode())[0] == 201)
    deliver = hold(mesh, f"POST /v1/deposits?name=b.mgf&{sources}&replace=known", library(range(101, 131)).encode(), seen(mesh))
    need("a later reading is saved", mesh.at_lab(0, f"/v1/deposits?name=b.mgf&{sources}&replace=2", library(range(101, 151)).encode())[0] == 201)
    deliver()
    print("withdrawn:", withdrawn := [row["deposit"] for row in until("the list", lambda: listed(mesh)) if row["withdrawn"]])
    return 3 in withdrawn


def revival(mesh):
    deliver = hold(mesh, "POST /v1/deposits?name=a.mgf&replace=1", library(range(1, 31)).encode(), seen(mesh))
    need("the withdrawal is confirmed", command(mesh, "withdraw", 1, "--yes"))
    deliver()
    print("the run is searched in", found := searched(mesh))
    return bool(found)


scenes, undone = [context, reading, revival], []
for scene in [it for it in scenes if it.__name__ in sys.argv] or scenes:
    with staged("--labs", 1) as mesh:
        need("a library is saved", mesh.deposit(0, library(range(1, 41)).encode(), "a.mgf&tissue=liver") == 201)
        undone += [scene.__name__] * scene(mesh)
print("undone:", undone)
sys.exit(bool(undone))
