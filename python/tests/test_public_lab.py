"""One setting opens a lab to any search, and to mirror plots."""

import json
import urllib.error
import urllib.request

import pytest
from conftest import PATIENT, PEPTIDES, eventually, mgf_entry, running, spectrum_of


def test_a_public_lab_answers_any_search_and_shows_its_peaks(tmp_path):
    library, peptide = tmp_path / "library.mgf", min(PEPTIDES)
    library.write_text(mgf_entry(spectrum_of(peptide, "library"), SEQ=peptide))
    with running(tmp_path / "mesh", "--labs", "2", "--guarded", "--set", "lab-0000.public=true") as mesh:
        for lab in ["lab-0000", "lab-0001"]:
            mesh.run("deposit", library, "--lab", lab)

        def only_the_public_lab_answers():
            coverage = mesh.json("search", library, "--precursor-da", "100", "--deadline-ms", PATIENT)["coverage"]
            return (coverage["covered"], coverage["missing"]) == ({"lab-0000": 1}, {"lab-0001": "declined"})

        eventually(only_the_public_lab_answers, "the public lab answers a wide search")
        described = json.loads((tmp_path / "mesh/mesh.json").read_text())

        def peaks(lab):
            url = f"{described['gateways'][0]}/v1/peaks?lab={lab}&deposit=1&index=0"
            headers = {"Authorization": f"Bearer {described['researchers'][0]['token']}"}
            return json.load(urllib.request.urlopen(urllib.request.Request(url, headers=headers)))

        assert all(peaks("lab-0000")["mz"] for _ in range(5))
        with pytest.raises(urllib.error.HTTPError, match="403"):
            peaks("lab-0001")
