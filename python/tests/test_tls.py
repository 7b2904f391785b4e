"""Each client against a gateway that speaks TLS."""

import re
import socket
import subprocess

import pytest
import trustme
from conftest import BINARY, PATIENT, eventually

import spectramesh


@pytest.fixture(scope="module")
def secure(mesh, tmp_path_factory):
    """The address of one more gateway, and the authority that signed its certificate."""
    folder = tmp_path_factory.mktemp("gateway")
    authority = trustme.CA()
    authority.cert_pem.write_to_path(folder / "authority.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(folder / "both.pem")
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]

    twin = next(node["name"] for node in mesh.manifest["nodes"] if node["role"] == "gateway")
    config = (mesh.folder / "nodes" / twin / "node.toml").read_text()
    tls = f'tls = {{ certificate = "{folder}/both.pem", key = "{folder}/both.pem" }}'
    config = re.sub("http_listen = .*", f'http_listen = "127.0.0.1:{port}"\n{tls}', config)
    (folder / "node.toml").write_text(re.sub("data_dir = .*", f'data_dir = "{folder}"', config))

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    gateway = subprocess.Popen([BINARY, "node", "--config", folder / "node.toml"])
    try:
        eventually(is_listening, "the gateway listens")
        yield f"https://127.0.0.1:{port}", folder / "authority.pem"
    finally:
        gateway.terminate()
        gateway.wait()


def test_a_gateway_is_trusted_only_through_its_authority(mesh, secure, queries):
    url, authority = secure
    search = [BINARY, "search", queries, "--url", url, "--token", mesh.token, "--require-complete"]
    assert "LVNELTEFAK" in subprocess.check_output([*search, "--ca", authority], text=True)
    distrusted = subprocess.run(search, capture_output=True, text=True)
    assert distrusted.returncode == 1 and "--ca" in distrusted.stderr

    answer = spectramesh.Client(url, mesh.token, ca=authority).search(queries, deadline_ms=PATIENT)
    assert answer[0].hits[0].peptide == "LVNELTEFAK"
    with pytest.raises(spectramesh.MeshError, match="ca="):
        spectramesh.Client(url, mesh.token).search(queries)


def test_the_command_passes_over_a_gateway_that_it_cannot_trust(mesh, secure, queries):
    urls = ["--url", secure[0], "--url", mesh.manifest["gateways"][0]]
    search = [BINARY, "search", queries, *urls, "--token", mesh.token, "--require-complete"]
    assert "LVNELTEFAK" in subprocess.check_output(search, text=True)


def test_the_package_passes_over_a_gateway_that_it_cannot_trust(mesh, secure, queries):
    client = spectramesh.Client([secure[0], mesh.manifest["gateways"][0]], mesh.token)
    assert client.search(queries, deadline_ms=PATIENT)[0].hits[0].peptide == "LVNELTEFAK"


def test_the_page_searches_over_https(mesh, secure, queries, browser):
    with browser.new_page(ignore_https_errors=True) as page:
        page.goto(f"{secure[0]}/#token={mesh.token}")
        page.locator("#options [name=deadline_ms]").evaluate(f"field => field.value = {PATIENT}")
        page.set_input_files("#file", queries)
        page.locator("#status", has_text="Complete").wait_for(timeout=120_000)
        assert "LVNELTEFAK" in page.text_content("#hits")
