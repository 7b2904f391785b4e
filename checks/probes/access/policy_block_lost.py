"""A block made while one node of two is stopped is lost for good, silently, to an unrelated later change at that node."""
import json, sys, time

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

with staged("--labs", 1, "--lab-replicas", 2, "--guarded") as mesh:
    nodes, urls, token = mesh.nodes("lab"), mesh.layout["labs"][0]["deposit_urls"], mesh.layout["labs"][0]["token"]
    change = lambda node, body: call(urls[node] + "/v1/policy", token, json.dumps(body).encode(), "PATCH")
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    mesh.kill(nodes[1])  # access.md: "repeat the command until it succeeds, or stop that node"
    time.sleep(0.5)
    print("block:", change(0, {"researchers": {"researcher-0000": "blocked"}}))
    until("the block is in force", lambda: mesh.ask("PEPTIDEWWK")[1]["missing"] == {"lab-0000": "declined"})
    mesh.kill(nodes[0])
    mesh.restart(nodes[1])
    until("the second node is up", lambda: call(urls[1] + "/v1/policy", token)[0] == 200)
    print("another budget:", change(1, {"daily_budget": 500}))
    mesh.restart(nodes[0])
    until("the first node is up", lambda: call(urls[0] + "/healthz")[0] == 200)
    time.sleep(5)
    print("with both nodes healthy:", [call(url + "/v1/policy", token)[1] for url in urls])
    print("the blocked researcher gets", found := mesh.ask("PEPTIDEWWK"))
sys.exit(bool(found[0]))
