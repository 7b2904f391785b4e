"""K2: "`lab settle` drops no receipt in silence". A lab that is known to have lost a receipt is `damaged`. Labs may stay on 0.3.0.

K2's scene, in which only the lab's node runs 0.3.0 when the dispute is settled. The replicas and the gateways are new, and both gateways run throughout and
have seen C as deposit 3. No answer may cover the lab without C. With `control` the lab's node is new too."""
import os
import shutil
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library
from checks.harness.verdict import unstaged, until, within

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh, founder=os.environ["SPECTRAMESH_OLD"]) as mesh:
    def send(file, query=""):
        body = library([file]).encode()
        return until("a receipt", lambda: (it := mesh.at_lab("hill", f"/v1/deposits?name=run-{file}.mgf{query}", body))[0] in (200, 201) and it[1])

    def put_back(copy):
        mesh.stop("hill")
        shutil.rmtree(mesh.folder / "hill/data")
        shutil.copytree(mesh.folder / copy, mesh.folder / "hill/data")

    def restart_directory():
        mesh.stop(*mesh.replicas)
        mesh.start(*mesh.replicas)
        mesh.until_healthy(*mesh.replicas)

    def begin_the_second_history():
        time.sleep(5)
        shutil.copytree(mesh.folder / "hill/data", mesh.folder / "first")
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
    shutil.copytree(mesh.folder / "hill/data", mesh.folder / "early")
    restart_directory()
    a = send(1)
    begin_the_second_history()
    send(2), send(3)
    until("both gateways have seen C", lambda: all(mesh.search([3], it)[2] == {3: [("hill", 3)]} for it in (0, 1)))
    time.sleep(11)
    put_back("first")
    restart_directory()
    own, mesh.binary = mesh.binary, mesh.binary if CONTROL else os.environ["SPECTRAMESH_OLD"]
    mesh.start("hill")
    mesh.binary = own
    settle(a)
    time.sleep(20)
    answers = [mesh.search([3], it) for it in (0, 1)]
    print(answers, "/healthz:", mesh.health("hill"), curator("lab", "deposits").stdout, sep="\n")
    is_lost = any("hill" in coverage["covered"] and not hits[3] for _, coverage, hits in answers)
    is_lost and print("the next file gets number", send(4)["deposit"])
sys.exit(is_lost)
