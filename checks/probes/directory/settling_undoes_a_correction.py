"""K16, CTX-2: a context "comes back after a lost disk or a restore". Nothing that was confirmed may be contradicted while one node that saved it lives.

Two histories dispute number 2. Both have X as deposit 3, as they do if the curator repeats what was lost. In the directory's history, X is corrected from human
to mouse, and C is saved as a mouse. The lab's disk goes back to the first history, and the operator keeps the lab's file. The directory had both contexts until
then. No answer may cover the lab and go by `human` for X, and C must keep its context. With `control` the operator keeps the directory's file."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, unstaged, until, within

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    def send(file, query=""):
        body = library([file]).encode()
        return until("a receipt", lambda: (it := mesh.at_lab("hill", f"/v1/deposits?name=run-{file}.mgf{query}", body))[0] in (200, 201) and it[1])

    def put_back(copy):
        mesh.stop("hill")
        shutil.rmtree(mesh.folder / "hill/data")
        copy_folder(mesh.folder / copy, mesh.folder / "hill/data")

    def restart_directory():
        mesh.stop(*mesh.replicas)
        mesh.start(*mesh.replicas)
        mesh.until_healthy(*mesh.replicas)

    def begin_the_second_history():
        time.sleep(5)
        copy_folder(mesh.folder / "hill/data", mesh.folder / "first")
        put_back("early")
        mesh.restore_directory()
        mesh.start("hill")
        within(10, lambda: all(mesh.search([1], it)[1].get("missing") == {"hill": "damaged"} for it in (0, 1)))
        mesh.at_lab("hill", "/v1/losses", method="DELETE")

    curator = lambda *words: mesh.run(*words, "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"], "--retry-for", 3)
    settle = lambda kept: until("the dispute is settled", lambda: curator("lab", "settle", 2, "--keep", kept["digest"]).returncode == 0)
    mesh.join("hill")
    send(9)
    time.sleep(2)
    mesh.back_up()
    copy_folder(mesh.folder / "hill/data", mesh.folder / "early")
    restart_directory()
    a = send(1)
    send(5, "&organism=human")
    begin_the_second_history()
    b, x, c = send(2), send(5, "&organism=human"), send(3, "&organism=mouse")
    need("the correction is confirmed", curator("lab", "context", x["digest"], "--organism", "mouse").returncode == 0)
    time.sleep(11)
    put_back("first")
    restart_directory()
    mesh.start("hill")
    settle(b if CONTROL else a)
    send(2), send(3)
    time.sleep(15)

    def has_x(organism):
        body = json.dumps({"spectra": [spectrum_of(peptide_number(5))], "where": {"organism": [organism]}, "min_score": 0.99}).encode()
        answer = call(f"http://{mesh.http['gateway-0']}/v1/search", mesh.token, body)[1]
        return answer["status"], bool(answer["results"][0]["hits"])

    contexts = {row["name"]: row.get("context_lost") and "LOST" or row.get("context") for row in mesh.at_lab("hill", "/v1/deposits")[1]["deposits"]}
    print("the lab lists", contexts)
    if "LOST" in contexts.values():
        curator("lab", "context", c["digest"], "--organism", "mouse")
        time.sleep(11)
    print("X is found for human:", human := has_x("human"), "and for mouse:", mouse := has_x("mouse"), "/healthz:", mesh.health("hill"))
sys.exit("LOST" in contexts.values() or human[1] or mouse == ("complete", False))
