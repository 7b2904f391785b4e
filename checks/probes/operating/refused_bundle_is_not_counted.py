"""metrics.md: a gateway counts all refusals. That includes a bundle of the web page's searches which it refuses unread."""
import signal
import sys
import urllib.request

from checks.harness.client import call
from checks.harness.scene import end_node, staged
from checks.harness.verdict import until

with staged("--labs", 1, "--spectra-per-lab", 100) as mesh:
    gateway, url = mesh.nodes("gateway")[0], mesh.layout["gateways"][0]
    for node in (*mesh.nodes("directory"), gateway):
        end_node(node, signal.SIGKILL)
    mesh.restart(gateway)
    until("the gateway is back", lambda: call(f"{url}/healthz")[0])
    statuses = [call(url + path, mesh.token(0), b"{}")[0] for path in ("/v1/search", "/web/searches")]
    page = urllib.request.urlopen(f"{url}/metrics").read().decode()
    [count] = [line.split()[1] for line in page.splitlines() if line.startswith('spectramesh_refusals_total{reason="directory"}')]
print(f"{statuses} gave {count} refusals")
sys.exit((statuses, count) != ([503, 503], "2"))
