"""Absence is claimed only of what a search could have found, and is still claimed of that."""

import random
import warnings
from pathlib import Path

import pandas
import pytest
from conftest import PATIENT, mgf_entry, running
from test_each_file import measured, spectrum

import spectramesh

CHANCE = random.Random(3)
REPORTERS = [126.1277, 127.1248, 128.1344]
PROTEINS = ["--fasta", "virus.fasta", "--background", "host.fasta"]


def peptides(count, last):
    return ["".join(CHANCE.choices("AFGHLNQSTVY", k=11)) + last for _ in range(count)]


VIRUS, TRYPTIC, OF_GLU_C, UNHELD = peptides(3, "K"), peptides(12, "K"), peptides(12, "E"), peptides(20, "K")


def with_reporters(found):
    return found | {"mz": REPORTERS + found["mz"], "intensity": [100] * len(REPORTERS) + found["intensity"]}


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    folder = tmp_path_factory.mktemp("negatives")
    with running(folder / "mesh", "--labs", "1") as mesh, pytest.MonkeyPatch.context() as patch:
        patch.chdir(folder)
        Path("virus.fasta").write_text(f">virus\n{''.join(VIRUS)}\n")
        Path("host.fasta").write_text(f">a\n{''.join(TRYPTIC)}\n>b\n{''.join(OF_GLU_C)}\n")
        Path("library.mgf").write_text("".join(mgf_entry(spectrum(it), SEQ=it) for it in VIRUS + TRYPTIC + OF_GLU_C))
        mesh.await_deposit("library.mgf", "lab-0000", mesh.json("deposit", "library.mgf", "--lab", "lab-0000")["deposit"])
        yield mesh


def identify(mesh, folder, spectra, *flags):
    (run := folder.with_suffix(".mgf")).write_text("".join(map(mgf_entry, spectra)))
    mesh.run("identify", run, *PROTEINS, *flags, "--deadline-ms", PATIENT, "--require-complete", "-o", folder)
    return folder


def rows(folder):
    return list(map(tuple, pandas.read_csv(folder / "samples.tsv", sep="\t", keep_default_na=False)[["state", "reason"]].values))


def sample(sequences):
    return [measured(it, 0) for it in sequences]


@pytest.mark.parametrize(
    ("spectra", "reason"),
    [
        (sample(TRYPTIC + UNHELD), ""),
        (sample(TRYPTIC + OF_GLU_C), ""),
        (list(map(with_reporters, sample(TRYPTIC + UNHELD))), ""),
        (sample(OF_GLU_C), "other_enzyme"),
        (sample(TRYPTIC[:1] + UNHELD), "few_confident_matches"),
        (sample(TRYPTIC) + list(map(with_reporters, sample(UNHELD))), "unmatched_label"),
    ],
    ids=["ordinary", "two_enzymes", "matched_label", "glu_c", "one_stray", "unlabelled_rest"],
)
def test_a_file_is_negative_only_if_its_own_matches_show_that_it_could_be_positive(lab, tmp_path, spectra, reason):
    assert rows(identify(lab, tmp_path / "run", spectra, "--look-up-proteins")) == [("not_searchable" if reason else "not_detected", reason)]


def test_a_merge_says_what_is_held_only_of_a_protein_that_was_looked_up_in_full(lab, tmp_path):
    positive = identify(lab, tmp_path / "positive", sample(TRYPTIC + VIRUS), "--look-up-proteins")
    lab.run_alone("identify", "--merge", positive, identify(lab, tmp_path / "other", sample(OF_GLU_C)), "-o", tmp_path)
    assert rows(tmp_path)[1] == ("not_searchable", "needs --look-up-proteins")


def test_the_package_warns_of_an_ion_traps_scan_from_pyteomics(lab):
    def said(analyser):
        found = spectrum(UNHELD[0])
        ion = {"selected ion m/z": found["precursor_mz"], "charge state": 2}
        scan = {"ms level": 2, "m/z array": found["mz"], "intensity array": found["intensity"], "scanList": {"scan": [{"filter string": f"{analyser} + c"}]}}
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always")
            scan["precursorList"] = {"precursor": [{"selectedIonList": {"selectedIon": [ion]}}]}
            spectramesh.Client.from_mesh(lab.folder).seen([scan], deadline_ms=PATIENT)
        return " ".join(str(it.message) for it in warned)

    assert "ion trap" in said("ITMS") and "ion trap" not in said("FTMS")


def test_follow_remembers_nothing_of_a_refused_try(lab, tmp_path):
    (run := tmp_path / "run.mgf").write_text(mgf_entry(measured(VIRUS[0], 0)))
    assert VIRUS[0] in lab.run("follow", run, "--once", "--deadline-ms", PATIENT).stdout
    before = (state := tmp_path / "run.mgf.follow.json").read_bytes()
    lab.run_alone("follow", run, "--once", "--url", lab.url, "--token", "of-another-mesh", status=1)
    assert state.read_bytes() == before
