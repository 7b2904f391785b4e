"""proxies.md: "A proxy may keep its side of a connection open after the far side has gone." promises.md: clients drop what is late, "and ask again". A run
leaves dozens of open connections. If a proxy or tunnel then loses them in silence, each retry takes the next dead one, with a longer wait, and none dials
anew. So the client gives up after 40 s, and again at its next call, although the gateway is well and a new connection works all the time. With `control`,
the tunnel closes the connections instead."""
import sys
import tempfile
import time
from pathlib import Path

import spectramesh

from checks.harness.proxies import Tunnels
from checks.harness.relays import LongLink, hang_up
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the library is saved", mesh.deposit(0, library(range(20)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    way = LongLink(mesh.layout["gateways"][0].removeprefix("http://"))
    way.round_trip = 0.2
    tunnel, spectrum = Tunnels(way.address), spectrum_of(peptide_number(1))
    connect = lambda: spectramesh.Client(f"http://{tunnel.address}", mesh.token(0))
    (run := Path(scratch, "run.mgf")).write_text("".join(mgf(peptide_number(number % 50), TITLE=number) for number in range(20_000)))
    client = connect()
    need("the run is searched", client.search(run).coverage.complete)
    print("the run has used", len(tunnel.far_sides), "connections")
    hang_up(*tunnel.far_sides) if "control" in sys.argv else tunnel.lose_far_sides()
    need("a new connection works", connect().search(spectrum)[0].hits)
    began = time.monotonic()
    try:
        outcome = client.search(spectrum)
    except spectramesh.MeshError as error:
        outcome = error
    print(f"after {time.monotonic() - began:.0f} s, the next search gives {outcome!r}")
sys.exit(isinstance(outcome, Exception))
