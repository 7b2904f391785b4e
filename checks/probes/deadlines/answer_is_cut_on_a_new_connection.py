"""README.md promises that an answer arrives by its deadline or is refused outright, and api.md that a refusal is 429 or 503 with
Retry-After. Since b92bc70 a gateway also sends `200 OK` and then drops the connection in mid-body, and promises.md calls that a refusal.
It needs no slow link. A default search of 200 spectra on a new connection, from 40 ms away, is cut whenever it has waited for a stalled
lab, because a new socket takes far less at once than the 512 KB that the gateway's margin assumes. Needs `unshare`, `ip` and /dev/net/tun."""
import http.client, json, os, signal, ssl, sys, time

from collections import Counter
from checks.harness.nodes import setting
from checks.harness.scene import reconfigure, staged
from checks.harness.verdict import until
from checks.probes.kits.far_line import lay_line


def spectra_of(path):
    for text in path.read_text().split("BEGIN IONS")[1:]:
        fields = dict(line.split("=", 1) for line in text.splitlines() if "=" in line)
        peaks = [line.split() for line in text.splitlines() if line[:1].isdigit()]
        yield {"precursor_mz": float(fields["PEPMASS"].split()[0]), "charge": int(fields["CHARGE"].strip("+")),
               "mz": [float(peak[0]) for peak in peaks], "intensity": [float(peak[1]) for peak in peaks]}


lay_line(round_trip=0.04)
with staged("--labs", 8, "--spectra-per-lab", 50000, "--wan", "global") as mesh:  # The README's mesh.
    gateway = mesh.nodes("gateway")[0]
    port = int(setting(gateway, "http_listen").split(":")[1])
    reconfigure(mesh, gateway, http_listen=f"0.0.0.0:{port}")  # Off loopback it serves TLS.
    spectra = (list(spectra_of(mesh.folder / "example.mgf")) * 200)[:200]

    def search(host, **options):
        connection = http.client.HTTPSConnection(host, port, timeout=10, context=ssl._create_unverified_context())
        try:
            connection.request("POST", "/v1/search", json.dumps({"spectra": spectra, **options}), {"Authorization": f"Bearer {mesh.token(0)}"})
            reply = connection.getresponse()
        except OSError:
            return "no reply"
        try:
            reply.read()
            return str(reply.status)
        except (http.client.IncompleteRead, OSError):
            return f"{reply.status} and cut short"
        finally:
            connection.close()

    until("the gateway is back", lambda: search("127.0.0.1") == "200")
    time.sleep(5)

    def beside_a_stall(host, **options):
        """The farthest lab stalls just before it is asked."""
        os.kill(farthest["pid"], signal.SIGSTOP)
        try:
            return search(host, **options)
        finally:
            os.kill(farthest["pid"], signal.SIGCONT)
            time.sleep(2)

    def seconds_for(lab):
        start = time.monotonic()
        search("127.0.0.1", labs=[lab["lab"]])
        return time.monotonic() - start

    farthest = max(mesh.nodes("lab"), key=seconds_for)
    print("control, on loopback, while a lab stalls:", dict(Counter(beside_a_stall("127.0.0.1") for _ in range(3))))
    print("control, from 40 ms away with deadline_ms 3000:", dict(Counter(beside_a_stall("10.9.0.2", deadline_ms=3000) for _ in range(2))))
    print("from 40 ms away, while a lab stalls:", dict(near := Counter(beside_a_stall("10.9.0.2") for _ in range(6))))
sys.exit(bool(near.keys() - {"200", "429", "503"}))
