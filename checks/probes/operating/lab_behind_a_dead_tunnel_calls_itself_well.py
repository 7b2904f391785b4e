"""operating.md: a lab's /healthz answers 503 when "it reaches no leaf". A tunnel that has lost its far side still acknowledges every packet.
The lab must notice that within 20 s, say so, and be searched again once new connections work."""
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.proxied_mesh import proxied
from checks.harness.proxies import Tunnels
from checks.harness.spectra import library, peptide_number
from checks.harness.verdict import judge, until, within


def soon(what, test):
    began, holds = time.monotonic(), within(20, test)
    print(f"{what}: {bool(holds)} after {time.monotonic() - began:.1f} s")
    return None if holds else f"it is not true after 20 s that {what}"


def settle(mesh, is_searched):
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", is_searched)
    time.sleep(6)  # A new link is pinged for 4 s.


def tunnels_to_the_leaves():
    with founded(OperatedMesh) as mesh:
        tunnels = [Tunnels(leaf) for leaf in mesh.leaves]
        mesh.leaves = [tunnel.address for tunnel in tunnels]
        settle(mesh, is_searched := lambda: mesh.search([1])[2].get(1))
        for tunnel in tunnels:
            tunnel.lose_far_sides()
        return soon("the lab is searched again", is_searched)


def proxy_to_everything():
    with proxied() as mesh:
        (mesh.folder / "run.mgf").write_text(library([1]))
        settle(mesh, is_searched := lambda: peptide_number(1) in mesh.search_file("run.mgf").stdout)
        time.sleep(15)
        if lost := mesh.logged("hill", "lost the link"):
            return f"an idle link was given up: {lost}"
        mesh.proxy.is_cut = True
        mesh.proxy.lose_far_sides()
        if fault := soon("/healthz and the log say so", lambda: mesh.health("hill") == 503 and mesh.logged("hill", "nothing comes from it")):
            return fault
        mesh.proxy.is_cut = False
        return soon("the lab is searched again", is_searched)


def proxy_that_keeps_both_sides_open():
    with proxied() as mesh:
        (mesh.folder / "run.mgf").write_text(library([1]))
        settle(mesh, is_searched := lambda: peptide_number(1) in mesh.search_file("run.mgf").stdout)
        mesh.proxy.stop_carrying()
        has_noticed = lambda: len(mesh.logged("hill", "nothing comes from it")) >= 2
        return soon("it gives up both links without a search", has_noticed) or soon("the lab is searched again", is_searched)


def proxy_between_all_other_nodes():
    with proxied() as mesh:
        (mesh.folder / "run.mgf").write_text(library([1]))
        settle(mesh, is_searched := lambda: peptide_number(1) in mesh.search_file("run.mgf").stdout)
        mesh.inner.lose_far_sides()
        return soon("the lab is searched again", is_searched)


judge(tunnels_to_the_leaves, proxy_to_everything, proxy_that_keeps_both_sides_open, proxy_between_all_other_nodes)
