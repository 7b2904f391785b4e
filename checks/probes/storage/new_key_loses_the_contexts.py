"""guide/context.md: "the directory has a copy [...] A node with an old or empty disk gets its contexts back from there".
guide/deposits.md: a copy of `log/` "gives a valid backup".

A lab gets a new key by `join`, and runs with it. Later it loses its disk, keeps that key, and restores `log/`. Its contexts must come back.
With `control`, it only restarts, and keeps its first key."""
import json
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def search(country):
        body = {"spectra": [spectrum_of(peptide_number(number)) for number in (1, 2)], "where": {"country": [country]}, "deadline_ms": 2000}
        status, answer = call(f"http://{mesh.http['gateway-0']}/v1/search", mesh.token, json.dumps(body).encode())
        return status == 200 and (answer["coverage"]["missing"], {hit["deposit"] for result in answer["results"] for hit in result["hits"]})

    def has_contexts():
        return search("Kenya") == ({}, {1}) and search("Uganda") == ({}, {2})

    mesh.join("hill")
    for number, country in ((1, "Kenya"), (2, "Uganda")):
        until(
            "a receipt",
            lambda country=country, number=number: (
                mesh.at_lab("hill", f"/v1/deposits?name=a.mgf&country={country}", library([number]).encode())[0] in (200, 201)
            ),
        )
    until("the contexts are searched", has_contexts)

    if "control" not in sys.argv[1:]:
        mesh.invite("hill")
        need("the lab gets a new key", "new key" in mesh.try_to_join("hill").stdout)
    for _ in range(2):
        mesh.restart("hill")
        until("the lab is back with its contexts", has_contexts)
        time.sleep(20)

    data = mesh.folder / "hill/data"
    copy_folder(data / "log", mesh.folder / "log")
    mesh.stop("hill")
    shutil.rmtree(data)
    copy_folder(mesh.folder / "log", data / "log")
    mesh.start("hill")
    until("the deposits are back", lambda: mesh.search([1, 2])[2] == {1: [("hill", 1)], 2: [("hill", 2)]})
    holds = within(40, has_contexts)
    print("holds" if holds else f"the contexts are lost: {search('Kenya')}, {mesh.at_lab('hill', '/v1/deposits')[1]['deposits']}")
    sys.exit(not holds)
