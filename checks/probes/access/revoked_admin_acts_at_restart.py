"""A revoked certificate is shut out "permanently", and revocations "hold when [a node] restarts" (operating.md, `admin revoke-certificate --help`).
A replica that restarts serves requests for up to 250 ms before it shuts out the certificates that its log revokes. So a revoked administrator
who just keeps trying gets a command through at an ordinary rolling restart, here a researcher's token of their own that gateways accept.
(In the same way, a lab's revoked key can withdraw the lab's deposits, which the lab then erases.)"""
import json, shutil, sys, threading, time

from checks.harness.client import call
from checks.harness.nodes import all_well
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import PEAKS
from checks.harness.users import admin
from checks.harness.verdict import unstaged, within

with staged("--labs", 1) as mesh:
    replicas, thief = mesh.nodes("directory"), mesh.folder / "thief"
    thief.mkdir()
    shutil.copy(mesh.folder / "admin.toml", thief)
    admin(mesh.folder, "certify", "admin", "deputy", "--out", thief / "admin")
    if admin(thief, "add-researcher", "before").returncode or admin(mesh.folder, "revoke-certificate", "deputy").returncode:
        unstaged("the deputy's certificate does not work, or cannot be revoked")
    time.sleep(3)
    if not admin(thief, "add-researcher", "after").returncode:
        print("the revoked certificate works without any restart")
        sys.exit(1)
    print("control: the certificate worked, and is refused since its revocation")

    tokens, is_over = [], threading.Event()

    def keep_trying(name):
        while not is_over.is_set():
            done = admin(thief, "add-researcher", name)
            tokens.extend(done.stdout.split()[-1:] if done.returncode == 0 else [])

    threads = [threading.Thread(target=keep_trying, args=(f"mallory-{number}",)) for number in range(8)]
    for thread in threads:
        thread.start()
    try:
        for restarts, node in enumerate(replicas * 3, 1):  # one at a time, waiting for each, as directory.md says
            crash(mesh, node)
            start(mesh, node)
            all_well(replicas)
            time.sleep(1)
            if tokens:
                break
    finally:
        is_over.set()
    print(f"after {restarts} restart(s) of one replica, the revoked certificate has made {len(tokens)} token(s)")
    if tokens:
        body = json.dumps({"spectra": [{"precursor_mz": 500, **PEAKS}]}).encode()
        print("a gateway accepts one:", within(10, lambda: any(call(mesh.layout["gateways"][0] + "/v1/search", one, body)[0] == 200 for one in tokens)))
    for thread in threads:
        thread.join()
sys.exit(bool(tokens))
