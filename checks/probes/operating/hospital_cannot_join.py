"""Nodes, `join` and all clients obey HTTPS_PROXY and NO_PROXY. A lab whose only way out is a proxy to port 443 joins, deposits and is searched."""
from checks.harness.proxied_mesh import PASSWORD, proxied, through
from checks.harness.spectra import library, peptide_number
from checks.harness.verdict import judge, within


def lab_is_searched():
    with proxied() as mesh, through(mesh.way_out, SPECTRAMESH_LOG="trace"):
        mesh.join("hill")
        mesh.until_healthy("hill")
        (mesh.folder / "run.mgf").write_text(library([1]))
        deposited = mesh.run("deposit", "run.mgf", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"])
        if deposited.returncode:
            return deposited.stderr
        with through("http://127.0.0.1:0", https_proxy=mesh.way_out):
            if not within(40, lambda: peptide_number(1) in mesh.search_file("run.mgf").stdout):
                return mesh.search_file("run.mgf").stderr
        return mesh.logged("hill", PASSWORD[:4])


def refusals_are_explained():
    with proxied() as mesh:
        (mesh.folder / "run.mgf").write_text(library([1]))
        mesh.invite("hill")
        mesh.admin("invite", "dale", "--registrar", "registrar.invalid:7000")
        attempts = [lambda: mesh.try_to_join("hill"), lambda: mesh.search_file("run.mgf")]
        said = [("(403)", mesh.try_to_join("dale")), ("(403)", mesh.search_file("run.mgf", port=7400))]
        for words, proxy in [("asks for a password (407)", mesh.proxy.address), ("must look like", f"http://hill:{PASSWORD}@{mesh.proxy.address}")]:
            with through(proxy):
                said += [(words, attempt()) for attempt in attempts]
        with through(f"http://hill:{PASSWORD[:4]}@{mesh.proxy.address}"):
            said += [("does not accept", attempt()) for attempt in [*attempts, lambda: mesh.run("admin", "groups")]]
        with through(mesh.way_out, NO_PROXY="example.org,.invalid"):
            said.append(("lookup", mesh.try_to_join("hill")))
        print(*(done.stderr for _, done in said), sep="")
        return [(words, done.stderr) for words, done in said if not done.returncode or words not in done.stderr or PASSWORD[:4] in done.stderr]


judge(lab_is_searched, refusals_are_explained)
