"""`spectramesh login`, against a real OpenID Connect provider."""

import contextlib
import json
import os
import re
import shutil
import time
import urllib.error
import urllib.request
from datetime import datetime

import pytest
from conftest import PATIENT, eventually
from login_scene import SECRET, Attempt, Consortium
from playwright.sync_api import expect

import spectramesh

pytestmark = pytest.mark.skipif("PROVIDER_PACKAGES" not in os.environ, reason="LOGINS NOT CHECKED: run .ci/python, which installs a provider")


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield Consortium(tmp_path_factory.mktemp("consortium"), stack)


@pytest.fixture
def scene(shared):
    yield shared
    shared.set_fault()


@pytest.fixture
def own_scene(tmp_path):
    """For a test that stops or reconfigures something."""
    with contextlib.ExitStack() as stack:
        yield Consortium(tmp_path, stack)


def days_left(researcher):
    return (datetime.fromisoformat(researcher["expires"].replace("Z", "+00:00")).timestamp() - time.time()) / 86400


def test_a_new_researcher_goes_from_login_to_a_search_with_no_secret(scene, queries, browser, monkeypatch):
    scene.list_people("ada,Ada@Hill.example,clinical")
    token = scene.log_in(scene.account("ada-1", "ada@hill.example"))
    assert '"status":"complete"' in scene.run_as("ada-1", "search", queries, "--json", "--deadline-ms", PATIENT)
    ada = scene.researchers()["ada"]
    assert ada["groups"] == ["clinical"] and 2.9 < days_left(ada) <= 3

    monkeypatch.setenv("XDG_CONFIG_HOME", str(scene.home_of("ada-1") / ".config"))
    assert spectramesh.Client().search(queries, deadline_ms=PATIENT).coverage.status == "complete"
    page = browser.new_page()
    page.goto(scene.run_as("ada-1", "login", "--print", "link"))
    expect(page.locator("#token")).to_have_value(token)
    with page.expect_response(lambda reply: reply.request.method == "POST", timeout=60_000) as searched:
        page.set_input_files("#file", queries)
    assert searched.value.status == 200

    saved = scene.home_of("ada-1") / ".config/spectramesh/login.json"
    assert saved.stat().st_mode & 0o777 == 0o600
    for file in [scene.registrar.log, *scene.mesh.folder.rglob("*")]:
        with contextlib.suppress(OSError):
            assert token.encode() not in file.read_bytes()
    assert SECRET not in scene.registrar.log.read_text() + saved.read_text()
    assert "registrar  login ada: done" in scene.mesh.run("admin", "log", "ada").stdout

    # The token goes to no other address, and to no lab.
    assert "give your token" in scene.run_as("ada-1", "search", queries, "--url", scene.url, status=1)
    assert "give your token" in scene.run_as("ada-1", "deposit", queries, "--url", scene.mesh.url, status=1)
    with pytest.raises(ValueError, match="give `token`"):
        spectramesh.Client(scene.url)
    saved.write_text(json.dumps(json.loads(saved.read_text()) | {"expires": 1}))
    assert "your login has ended" in scene.run_as("ada-1", "search", queries, status=1)
    with pytest.raises(spectramesh.MeshError, match="your login has ended"):
        spectramesh.Client()

    # The address is remembered, and a login ends the token before it.
    Attempt(scene.spawn("ada-1", "login")).answer("ada-1").outcome(0)
    scene.run_as("ada-1", "search", queries)
    eventually(lambda: not scene.accepts(token), "the earlier token ends")


def test_only_the_list_or_the_claim_lets_somebody_in(scene):
    scene.list_people("bo,bo@x.example")
    by_hand = scene.mesh.run("admin", "add-researcher", "hand@x.example").stdout.strip()
    before = scene.researchers()
    assert "not among those who may log in" in scene.refusal_of(scene.account("stranger", "stranger@x.example", "proteomics-fans"))
    assert "no verified address" in scene.refusal_of(scene.account("liar", "bo@x.example", "proteomics", verified=False))
    assert "somebody has or had the name" in scene.refusal_of(scene.account("hand", "Hand@x.example", "proteomics"))
    assert "denied at the provider" in scene.begin("nobody").answer(None).outcome(1)
    assert scene.researchers() == before

    assert scene.accepts(scene.log_in(scene.account("cy", "cy@x.example", "other", "proteomics")))
    assert scene.researchers()["cy@x.example"]["groups"] == ["guests"]
    scene.mesh.run("admin", "remove-from-group", "guests", "cy@x.example")
    scene.log_in("cy")
    assert scene.researchers()["cy@x.example"]["groups"] == []
    assert "not among those who may log in" in scene.refusal_of(scene.account("cy", "cy@x.example"))

    # Only the administrator's word makes a name with a token that of a login.
    assert "--replace" in scene.list_people("hand@x.example,hand@x.example", status=1)
    assert "has the same address" in scene.list_people("bob,BO@x.example", status=1)
    assert "has or had the name bo" in scene.list_people("bo,other@x.example", status=1)
    scene.list_people("hand@x.example,hand@x.example", "--replace")
    scene.await_gateway()
    assert scene.accepts(by_hand)
    assert scene.accepts(scene.log_in("hand"))


def test_a_claim_gives_no_second_name_to_somebody_whom_a_sheet_has_named(scene, tmp_path):
    (sheet := tmp_path / "people.csv").write_text("name,email\ngil,Gil@x.example\nhal,hal@x.example\n")
    scene.mesh.run("admin", "add-researchers", sheet, "--tokens", tmp_path / "tokens.csv")
    scene.mesh.run("admin", "revoke-researcher", "hal")
    before = scene.researchers()
    assert "your address is that of gil" in scene.refusal_of(scene.account("gil", "gil@x.example", "proteomics"))
    (scene.mesh.folder / "addresses.json").unlink()  # As in an old backup of the folder.
    assert "your address is that of hal" in scene.refusal_of(scene.account("hal", "hal@x.example", "proteomics"))
    assert scene.researchers() == before

    scene.list_people("gil,gil@x.example", "--replace")
    assert "Logged in as gil " in scene.begin("gil").answer("gil").outcome(0)


def test_a_revocation_spares_the_researcher_who_is_named_like_the_address(scene):
    token = scene.mesh.run("admin", "add-researcher", "fay@x.example").stdout.strip()
    scene.list_people("fay,fay@x.example")
    scene.mesh.run("admin", "revoke-researcher", "fay")
    scene.await_gateway()
    assert "fay@x.example" in scene.researchers() and scene.accepts(token)


def test_a_name_belongs_to_one_account_and_lasts_no_longer_than_its_row(scene):
    scene.list_people("dee,dee@x.example", "--expires", 1)
    scene.log_in(scene.account("dee-1", "dee@x.example"))
    assert days_left(scene.researchers()["dee"]) <= 1
    scene.account("dee-1", "married@x.example")
    assert "belongs to another account" in scene.refusal_of(scene.account("dee-2", "dee@x.example", "proteomics"))
    assert "Logged in as dee " in scene.begin("dee-1").answer("dee-1").outcome(0)
    assert "since they log in" in scene.mesh.run("admin", "extend-tokens", "--sheet", scene.folder / "people.csv", "--expires", 99).stdout
    scene.list_people("dee,dee@x.example,,2020-01-01")
    assert "has ended" in scene.refusal_of(scene.account("dee-1", "dee@x.example", "proteomics"))


NOW = int(time.time())


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({}, None),
        ({"header": {"kid": None}, "claims": {"aud": ["mesh"]}}, None),
        ({"claims": {"iss": "https://other.example"}}, "its issuer is not"),
        ({"claims": {"iss": None}}, "malformed"),
        ({"claims": {"aud": "other"}}, "its audience is not mesh"),
        ({"claims": {"aud": ["mesh", "other"]}}, "its audience is not mesh"),
        ({"claims": {"azp": "other"}}, "its audience is not mesh"),
        ({"claims": {"exp": NOW - 120}}, "it has expired"),
        ({"claims": {"exp": None}}, "malformed"),
        ({"claims": {"nbf": NOW + 86400}}, "not valid yet"),
        ({"claims": {"iat": None}}, "when it was issued"),
        ({"claims": {"sub": "somebody-else"}}, "UserInfo of another subject"),
        ({"signer": "unpublished"}, "a key that the provider publishes"),
        ({"header": {"kid": "unknown"}}, "a key that the provider publishes"),
        ({"header": {"crit": ["unknown"]}}, "algorithm RS256|malformed"),
        ({"header": {"alg": "none"}, "signer": "nobody"}, "not signed with the algorithm RS256"),
        ({"header": {"alg": "HS256"}, "signer": "public_key_as_secret"}, "not signed with the algorithm RS256"),
        ({"header": {"alg": "PS256"}, "signer": "pss"}, "not signed with the algorithm RS256"),
    ],
    ids=str,
)
def test_a_wrong_id_token_gets_a_clear_refusal(scene, change, words):
    """The first cases show that signing a token again is not what spoils the others."""
    scene.account("eve", "eve@x.example", "proteomics")
    before = scene.researchers()
    scene.set_fault(id_token=change)
    if words is None:
        assert scene.accepts(scene.log_in("eve"))
    else:
        assert re.search(words, scene.refusal_of("eve"))
        assert scene.researchers() == before


def test_a_provider_that_misdescribes_itself_is_not_used(scene):
    for fields, words in [
        ({"issuer": scene.issuer + "/"}, "calls its issuer"),
        ({"device_authorization_endpoint": None}, "does not offer the device flow"),
        ({"device_authorization_endpoint": "ftp://127.0.0.1/"}, "unsafe address"),
    ]:
        scene.set_fault(fields={"/.well-known/openid-configuration": fields})
        assert words in scene.run_as("nobody", "login", scene.url, status=1)
    assert "not a gateway's" in scene.run_as("nobody", "login", scene.mesh.url, status=1)


def test_the_provider_is_polled_no_faster_than_it_allows_and_a_code_expires(scene):
    def post(path, body):
        request = urllib.request.Request(scene.url + path, json.dumps(body).encode(), {"content-type": "application/json"})
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)

    def polls():
        return [int(it) for it in re.findall(r"polled (\d+)", scene.provider.log.read_text())]

    scene.set_fault(errors={"/token": [400, {"error": "slow_down"}]})
    before, ticket = len(polls()), {"ticket": post("/v1/login", {})["ticket"]}
    eventually(lambda: post("/v1/login/token", ticket)["interval"] == 11, "the interval has grown twice")
    first, second = polls()[before:]
    assert second - first >= 6000
    with pytest.raises(urllib.error.HTTPError, match="410"):
        post("/v1/login/token", {"ticket": "unknown"})
    scene.set_fault(errors={"/token": [400, {"error": "expired_token"}]})
    assert "the code has expired" in scene.begin("nobody").outcome(1)


def test_searches_go_on_while_the_provider_and_the_registrar_are_down(own_scene, queries):
    scene = own_scene
    scene.log_in(scene.account("ada", "ada@x.example", "proteomics"))
    waiting = scene.begin("bo", "--retry-for", 0)
    scene.provider.stop()
    assert "cannot be reached" in waiting.outcome(1)
    scene.start_registrar()
    assert "cannot be reached" in scene.run_as("ada", "login", status=1)
    scene.registrar.stop()
    assert "cannot reach the login service" in scene.run_as("ada", "login", status=1)
    scene.run_as("ada", "search", queries, "--require-complete")

    # It comes back with other keys. A login that it fails half way through goes on afterwards.
    scene.start_provider()
    scene.start_registrar()
    scene.set_fault(errors={"/jwks": [503, "later"]})
    attempt = scene.begin("ada", "--retry-for", 100).answer("ada")
    eventually(lambda: "503" in scene.registrar.log.read_text(), "the registrar meets the fault")
    scene.set_fault()
    attempt.outcome(0)


def test_other_clients_and_algorithms_and_https(own_scene):
    scene = own_scene
    scene.account("ada", "ada@x.example", "proteomics")
    for algorithm in ["PS256", "ES256"]:
        scene.start_registrar(f'client_id = "public-{algorithm[:2].lower()}"\nalgorithm = "{algorithm}"')
        assert scene.accepts(scene.log_in("ada"))
    scene.start_registrar('client_id = "mesh"\nclient_secret = "wrong"')
    assert "invalid_client" in scene.run_as("ada", "login", status=1)

    scene.mesh.run("admin", "certify", "gateway", "login", "--host", "127.0.0.1", "--out", scene.mesh.folder / "tls")
    scene.start_registrar(tls='tls = { certificate = "tls/node.pem", key = "tls/node.key" }')
    scene.url = scene.url.replace("http:", "https:")
    assert "--ca" in scene.run_as("ada", "login", scene.url, status=1)
    scene.begin("ada", "--ca", scene.mesh.folder / "tls/authority.pem").answer("ada").outcome(0)
    Attempt(scene.spawn("ada", "login")).answer("ada").outcome(0)


def test_a_revoked_person_cannot_log_in_again_even_after_a_restore(own_scene):
    scene = own_scene
    scene.list_people("\n".join(f"{name},{name}@x.example,core" for name in ["stays", "goes", "late", "never", "leaves"]))
    for name in ["stays", "goes", "late", "never", "leaves", "guest"]:
        scene.account(name, f"{name}@x.example", "proteomics")
    for name in ["stays", "goes", "leaves"]:
        scene.log_in(name)
    restored = [node["data_dir"] for node in scene.mesh.manifest["nodes"] if node["role"] == "directory"]
    restored += [scene.mesh.folder / name for name in ["owners", "researchers", "intakes"]]
    listed = (scene.mesh.folder / "listed.json").read_text()
    scene.up.close()
    for number, path in enumerate(restored):
        shutil.copytree(path, scene.folder / f"backup/{number}")
    scene.start_mesh()

    tokens = {name: scene.log_in(name) for name in ["stays", "goes", "late", "leaves", "guest"]}
    for name in ["goes", "never", "guest@x.example"]:
        scene.mesh.run("admin", "revoke-researcher", name)

    def assert_shut_out():
        assert "goes has been revoked" in scene.refusal_of("goes")
        assert "guest@x.example has been revoked" in scene.refusal_of("guest")
        assert re.search("has been revoked|your address is that of never", scene.refusal_of("never"))
        assert "has been revoked" in scene.refusal_of(scene.account("guest", "renamed@x.example", "proteomics"))
        assert not scene.accepts(tokens["goes"]) and not scene.accepts(tokens["guest"])

    assert_shut_out()
    assert "may be revoked" in scene.list_people("goes,goes@x.example", "--replace", status=1)

    # Both the directory and the administrator's folder go back.
    scene.registrar.stop()
    scene.up.close()
    for number, path in enumerate(restored):
        shutil.rmtree(path)
        shutil.copytree(scene.folder / f"backup/{number}", path)
    (scene.mesh.folder / "listed.json").write_text(listed)
    scene.start_mesh()
    scene.start_registrar()
    assert "stays" not in scene.researchers(), "the directory has lost the latest token"
    assert_shut_out()
    assert "belongs to another account" in scene.refusal_of(scene.account("heir", "late@x.example", "proteomics"))
    assert scene.accepts(scene.log_in("stays")) and scene.accepts(scene.log_in("late"))
    assert scene.researchers()["stays"]["groups"] == ["core"]
    said = scene.list_people("stays,stays@x.example\nlate,late@x.example", "--sync", "--yes", status=3)
    assert "  leaves\n" in said and "the address of researcher-0000 is not known" in said and "address of leaves" not in said
    assert "leaves has been revoked" in scene.refusal_of("leaves")

    scene.mesh.run("admin", "add-researcher", "goes", "--replace", "--lift")
    assert "not listed since" in scene.refusal_of("goes")
    scene.list_people("goes,goes@x.example", "--replace")
    assert scene.accepts(scene.log_in("goes"))
