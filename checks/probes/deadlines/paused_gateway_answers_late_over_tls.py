"""promises.md says that a gateway which cannot answer in time, "as after a pause", refuses with 503, and that only a gap of a microsecond
remains. That was mended, and is checked, only for plain HTTP, which no gateway speaks off loopback. Over TLS, a client that dials during
a pause waits in the handshake, the wait is not counted, and it gets 200 as long after its deadline as the pause lasted."""
import http.client, json, os, signal, ssl, sys, threading, time

from checks.harness.nodes import setting
from checks.harness.scene import crash, staged
from checks.harness.spectra import noise
from checks.harness.verdict import until

with staged("--labs", 2) as mesh:
    plain, secure = mesh.nodes("gateway")[:2]
    crash(mesh, secure)
    with open(secure["argv"][-1], "a") as config:
        print("\n[role.gateway.tls]", *(f"{key} = {json.dumps(setting(secure, key))}" for key in ("certificate", "key")), sep="\n", file=config)
    mesh.restart(secure)

    def search(gateway, idle=0):
        """(status, seconds), as curl would do it, with the default deadline of 1 s."""
        address, start = setting(gateway, "http_listen"), time.monotonic()
        connection = (http.client.HTTPSConnection(address, timeout=10, context=ssl._create_unverified_context()) if gateway is secure else
                      http.client.HTTPConnection(address, timeout=10))
        try:
            connection.connect()
            time.sleep(idle)
            connection.request("POST", "/v1/search", json.dumps({"spectra": noise(1)}), {"Authorization": f"Bearer {mesh.token(0)}"})
            return connection.getresponse().status, round(time.monotonic() - start, 2)
        except OSError:
            return 0, round(time.monotonic() - start, 2)

    def during_a_pause(gateway):
        until("the gateway answers", lambda: search(gateway)[0] == 200)
        os.kill(gateway["pid"], signal.SIGSTOP)
        (waking := threading.Timer(4, os.kill, (gateway["pid"], signal.SIGCONT))).start()
        time.sleep(0.2)
        outcome = search(gateway)
        waking.join()
        return outcome

    print("control, plain HTTP (status, seconds):", during_a_pause(plain))
    print("over TLS:", outcome := during_a_pause(secure))
    until("the gateway answers", lambda: search(secure)[0] == 200)
    print("a client that dials 2 s before it asks, with no pause, must still get 200:", early := search(secure, idle=2)[0])
sys.exit(outcome[0] == 200 and outcome[1] > 1 or early != 200)
