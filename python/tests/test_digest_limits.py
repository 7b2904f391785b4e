"""What a gateway does with proteins that are costly to digest, or that are no proteins."""

import concurrent.futures
import json
import time
import urllib.error
import urllib.request

import pytest
from conftest import running


@pytest.fixture(scope="module")
def post(tmp_path_factory):
    folder = tmp_path_factory.mktemp("digests") / "mesh"
    with running(folder, "--labs", "1"):
        described = json.loads((folder / "mesh.json").read_text())

        def post(researcher, path, body):
            headers = {"Authorization": "Bearer " + described["researchers"][researcher]["token"], "Content-Type": "application/json"}
            try:
                with urllib.request.urlopen(urllib.request.Request(described["gateways"][0] + path, body.encode(), headers)) as answer:
                    return answer.status, answer.read().decode()
            except urllib.error.HTTPError as error:
                return error.code, error.read().decode()

        yield post


def test_a_long_digest_holds_up_no_large_search_of_another_researcher(post):
    # Each place in the background ends 45 of the peptides, so this takes several seconds.
    repeats = {"fasta": "".join(f">P{length}\n{'E' * length}\n" for length in range(6, 51)), "background": ">H\n" + "E" * (30 << 20)}
    spectrum = {"id": "a", "precursor_mz": 500.0, "charge": 2, "mz": [200.0], "intensity": [1.0]}
    search = json.dumps({"spectra": [spectrum], "deadline_ms": 3000}) + " " * (9 << 20)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        digest = pool.submit(post, 0, "/v1/digest", json.dumps(repeats))
        while not digest.done():
            status, text = post(1, "/v1/search", search)
            assert status == 200, text
            time.sleep(0.2)
        assert digest.result()[0] == 200


@pytest.mark.parametrize("field", ["fasta", "background"])
def test_a_genome_is_refused(post, field):
    status, text = post(0, "/v1/digest", json.dumps({"fasta": ">V\nDEFGHIK", field: ">G\nACGTACGTR" + "ACGT" * 100}))
    assert status == 400 and "DNA or RNA" in text


def test_a_stop_codon_ends_a_peptide(post):
    status, text = post(0, "/v1/digest", json.dumps({"fasta": ">V\nDEFGHW**LVNELTEFAK*"}))
    [protein] = json.loads(text)["proteins"]
    assert (status, protein["length"]) == (200, 18)
    assert protein["peptides"] == [{"sequence": "DEFGHW", "start": 1, "end": 6}, {"sequence": "LVNELTEFAK", "start": 9, "end": 18}]
