"""A lab leaves the mesh (200) while one gateway is cut off from the directory. Within 10 s nobody should search it."""
import json, sys, time
sys.dont_write_bytecode = True
from checks.probes.kits.scene import call, entry, staged, until

with staged("--labs", 2, "--network-faults") as mesh:
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    gateways, replicas = [json.dumps([node["name"] for node in mesh.nodes(role)][:most]) for role, most in [("gateway", 1), ("directory", 5)]]
    (mesh.folder / "faults.toml").write_text(f"[[cuts]]\nfrom = {gateways}\nto = {replicas}\n[[cuts]]\nfrom = {replicas}\nto = {gateways}\n")
    time.sleep(1)
    status, _ = mesh.at_lab(0, "/v1/membership", method="DELETE")
    print("DELETE /v1/membership:", status)
    assert status == 200
    time.sleep(11)
    leaks = []
    for _ in range(30):
        leaks += [found] if (found := mesh.ask("PEPTIDEWWK"))[0] else []
        time.sleep(1)
    print("the lab's /healthz:", call(mesh.layout["labs"][0]["deposit_url"] + "/healthz"))
    print("a look-up:", call(mesh.layout["gateways"][0] + "/v1/peptides?peptide=PEPTIDEWWK", mesh.token(0)))
    print(f"{len(leaks)} of 30 answers, 11 to 41 s after it left, hold its spectrum", *leaks[-1:])
sys.exit(bool(leaks))
