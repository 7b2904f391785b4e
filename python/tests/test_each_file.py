"""A blank stays blank in every client, whatever is searched beside it, and a copy of a run adds nothing."""

import contextlib
import gzip
import http.server
import itertools
import json
import os
import random
import re
import subprocess
import threading
import urllib.request

import pandas
import pytest
from conftest import BINARY, PATIENT, eventually, mgf_entry, running
from playwright.sync_api import expect
from pyteomics import mass, mztab

import spectramesh

DECOY_SHIFT = 54.04695
FILLER = [mgf_entry({"precursor_mz": 9000.0, "mz": [200.0], "intensity": [1.0]})] * 100


def spectrum(peptide, cosine=1.0):
    """All b and y ions. One foreign peak lowers the cosine."""
    cuts = range(2, len(peptide) - 1)
    mz = [mass.fast_mass(part, ion_type=kind, charge=1) for cut in cuts for kind, part in [("b", peptide[:cut]), ("y", peptide[cut:])]]
    return {"precursor_mz": mass.fast_mass(peptide, charge=2), "mz": [*mz, 151.5], "intensity": [1] * len(mz) + [len(mz) * (cosine**-2 - 1)]}


def measured(peptide, turn):
    """With a cosine of about 0.9, and another for each turn, so that none is a copy."""
    plain = spectrum(peptide, 0.95)
    return plain | {"mz": [*plain["mz"], 152.5], "intensity": [*plain["intensity"], max(plain["intensity"]) * ((55 + turn) / 255) ** 2]}


def with_this_decoy(decoy):
    precursor = decoy["precursor_mz"] - DECOY_SHIFT / 2
    return decoy | {"precursor_mz": precursor, "mz": [mz - DECOY_SHIFT * (mz > precursor) for mz in decoy["mz"]]}


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    """In the blank, 3 spectra and 30 decoys have a cosine of 0.4 with a lab's spectrum. The rich run has 40 peptides."""
    folder, chance = tmp_path_factory.mktemp("files"), random.Random(1)
    peptides = ["".join(chance.choices("ADEFGHLMNPQSTVY", k=11)) + "K" for _ in range(73)]
    files = {
        "library": [(spectrum(it), {"SEQ": it}) for it in peptides],
        "rich": [(measured(it, turn), {}) for turn in range(200) for it in peptides[33:]],
        "blank": [(spectrum(it, 0.4), {}) for it in peptides[:3]] + [(with_this_decoy(spectrum(it, 0.4)), {}) for it in peptides[3:33]],
    }
    for name, entries in files.items():
        (folder / f"{name}.mgf").write_text("".join(mgf_entry(it, TITLE=f"{name}-{n}", **fields) for n, (it, fields) in enumerate(entries)))
    (folder / "proteins.fasta").write_text(f">P\n{''.join(peptides)}\n")
    with running(folder / "mesh", "--labs", "2", "--researchers", "2") as mesh:
        mesh.await_deposit(folder / "blank.mgf", "lab-0000", mesh.json("deposit", folder / "library.mgf", "--lab", "lab-0000")["deposit"])
        flags = ["-o", folder, "--fasta", folder / "proteins.fasta", "--deadline-ms", PATIENT, "--require-complete"]
        yield mesh, folder, mesh.json("identify", folder / "rich.mgf", folder / "blank.mgf", *flags)


def test_the_command_counts_each_file_and_warns_of_the_blank(study):
    _, folder, summary = study
    blank = pandas.read_csv(folder / "psms.tsv", sep="\t").query("file.str.endswith('blank.mgf') and margin > 0.3")
    assert list(blank.verdict) == ["weak"] * 3 and (blank.q_value <= 0.01).all() and not blank.identified.any()
    assert [(it["spectra"], it["confident_spectra"], it["identified_spectra"]) for it in summary["files"]] == [(8000, 8000, 8000), (33, 0, 0)]
    assert [it.split(" have")[0] for it in summary["warnings"] if ".mgf" in it] == [f"{folder}/blank.mgf: 3 of 33 spectra"]


def test_the_package_has_no_confident_match_in_the_blank(study):
    mesh, folder, _ = study
    found = spectramesh.Client.from_mesh(mesh.folder).identify(folder / "blank.mgf", deadline_ms=PATIENT)
    assert [(it.verdict, it.confident) for it in found if it.margin > 0.3] == [("weak", False)] * 3


def test_the_page_has_no_candidate_in_the_blank(study, browser):
    mesh, folder, _ = study
    with browser.new_page() as page:
        page.goto(f"{mesh.url}/#token={mesh.token}")
        page.locator("[name=deadline_ms]").evaluate(f"field => field.value = {PATIENT}")
        page.set_input_files("#file", folder / "blank.mgf")
        with page.expect_download(timeout=120_000) as table:
            page.click("#download-matches", timeout=120_000)
        assert list(pandas.read_csv(table.value.path(), sep="\t").query("margin > 0.3").verdict) == ["weak"] * 3
        expect(page.locator("#counts")).to_contain_text("0 identified at 1% FDR, and 0 candidates.")


def test_the_pin_gives_the_blank_nothing_to_deposit(study):
    mesh, folder, _ = study
    from_pin = ["--identifications", folder / "psms.pin", "--lab", "lab-0001"]
    for flags in ([], ["--prefiltered"]):
        mesh.run("deposit", folder / "blank.mgf", *from_pin, *flags, status=1)
    receipt = mesh.json("deposit", folder / "rich.mgf", *from_pin)
    mesh.run("withdraw", receipt["deposit"], "--lab", "lab-0001", "--yes")
    assert receipt["spectra"] == 8000


def test_a_group_without_an_identified_peptide_is_not_published(study):
    _, folder, summary = study
    assert (summary["identified_peptides"], summary["protein_groups"]) == (0, 1)
    assert len(mztab.MzTab(str(folder / "results.mztab")).protein_table) == 0
    assert any("1 of 1 protein groups have no identified peptide" in it for it in summary["warnings"])


def test_a_copy_of_a_run_is_refused_before_the_search(study, tmp_path):
    mesh, folder, _ = study
    (copy := tmp_path / "copy.mgf.gz").write_bytes(gzip.compress((folder / "blank.mgf").read_bytes().replace(b"TITLE=", b"TITLE=other")))
    for second in (copy, folder / "blank.mgf"):
        said = mesh.run("identify", folder / "blank.mgf", second, "-o", tmp_path / "out", status=1).stderr
        assert f"{second} begins with the same spectra" in said and not (tmp_path / "out").exists()


def test_a_copy_within_a_file_counts_once(study, tmp_path):
    mesh, folder, _ = study
    spectra = ["BEGIN IONS" + it for it in (folder / "rich.mgf").read_text().split("BEGIN IONS")[1:71]]
    (run := tmp_path / "merged.mgf").write_text("".join(spectra * 2))
    summary = mesh.json("identify", run, "-o", tmp_path, "--deadline-ms", PATIENT, "--require-complete")
    assert (summary["confident_spectra"], summary["identified_spectra"]) == (140, 0)
    assert (tmp_path / "psms.pin").read_text().count(":target:") == 70
    found = spectramesh.Client.from_mesh(mesh.folder).identify(run, deadline_ms=PATIENT)
    assert [(it.confident, it.identified) for it in found] == [(True, False)] * 140


def test_the_table_of_a_run_whose_titles_repeat_can_be_deposited(study, tmp_path):
    mesh, folder, _ = study
    spectra = ["BEGIN IONS" + it for it in (folder / "rich.mgf").read_text().split("BEGIN IONS")[1:121]]
    (run := tmp_path / "alike.mgf").write_text(re.sub("TITLE=.*", "TITLE=scan", "".join(spectra)))
    mesh.run("identify", run, "-o", tmp_path, "--deadline-ms", PATIENT, "--require-complete")
    receipt = mesh.json("deposit", run, "--identifications", tmp_path / "psms.tsv", "--lab", "lab-0000", "--new")
    mesh.run("withdraw", receipt["deposit"], "--lab", "lab-0000", "--yes")
    assert receipt["spectra"] == 120


def test_a_pipe_is_refused_by_its_name(study, tmp_path):
    mesh, folder, _ = study
    os.mkfifo(pipe := tmp_path / "pipe")
    for arguments in ([pipe], [folder / "blank.mgf", "--variants", "--fasta", pipe]):
        assert f"{pipe} is a pipe" in mesh.run("identify", *arguments, "-o", tmp_path / "out", status=1).stderr


@pytest.mark.parametrize("charge", [2.5, -0.5, float("inf"), [2, 2.5]])
def test_a_charge_is_never_rounded(study, charge):
    client, query = spectramesh.Client.from_mesh(study[0].folder), spectrum("LVNELTEFAK")
    client.identify([query | {"charge": 2.0}], deadline_ms=PATIENT)
    with pytest.raises(spectramesh.SpectrumError, match="not a whole number"):
        client.identify([query | {"charge": charge}])


def test_the_command_resumes_no_other_researchers_run(study, tmp_path):
    mesh, folder, _ = study
    (tmp_path / "psms.tsv").mkdir()  # It ends each run after its last batch.
    command = ["identify", folder / "blank.mgf", "-o", tmp_path, "--url", mesh.url, "--token"]
    said = [mesh.run_alone(*command, mesh.manifest["researchers"][n]["token"], status=1).stderr for n in (0, 0, 1)]
    assert ["Resuming" in it for it in said] == [False, True, False]


def test_follow_prints_only_what_stands_out_in_the_whole_file(study, tmp_path):
    mesh, folder, _ = study
    rich, blank = (["BEGIN IONS" + it for it in (folder / name).read_text().split("BEGIN IONS")[1:]] for name in ("rich.mgf", "blank.mgf"))
    # The chance matches are in another batch than the decoys.
    (tmp_path / "swab.mgf").write_text("".join([*rich[:2], *blank[:3], *FILLER, *blank[3:]]))
    printed = mesh.run("follow", tmp_path / "swab.mgf", "--once", "--deadline-ms", PATIENT).stdout
    assert [line.split(":")[0] for line in printed.splitlines()] == ["rich-0", "rich-1"]


def test_follow_judges_a_file_again_that_was_cut_to_whole_batches(study, tmp_path):
    mesh, folder, _ = study
    blank = ["BEGIN IONS" + it for it in (folder / "blank.mgf").read_text().split("BEGIN IONS")[1:]]
    for size, matches in [(None, 0), (100, 3)]:
        (tmp_path / "swab.mgf").write_text("".join([*blank[:3], *FILLER, *blank[3:]][:size]))
        assert len(mesh.run("follow", tmp_path / "swab.mgf", "--once", "--deadline-ms", PATIENT).stdout.splitlines()) == matches


@contextlib.contextmanager
def two_batches(mesh, folder, peptide, between):
    """Deposits a match for the first batch, and yields a round of `follow`. Once, `between` gets the deposit and says if the second batch may pass."""
    (library := folder / "library.mgf").write_text(mgf_entry(spectrum(peptide), SEQ=peptide))
    (run := folder / "run.mgf").write_text("".join([mgf_entry(spectrum(peptide)), *FILLER]))
    deposit, posts = mesh.json("deposit", library, "--lab", "lab-0001", "--origin", "synthetic")["deposit"], itertools.count()
    mesh.await_deposit(run, "lab-0001", deposit)

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if next(posts) == 1 and not between(deposit):
                return
            with urllib.request.urlopen(urllib.request.Request(mesh.url + self.path, body, dict(self.headers))) as answer:
                self.wfile.write(b"HTTP/1.0 200 OK\r\n" + "".join(f"{name}: {value}\r\n" for name, value in answer.getheaders()).encode() + b"\r\n")
                self.wfile.write(answer.read())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        flags = ["--once", "--json", "--deadline-ms", PATIENT, "--url", f"http://127.0.0.1:{server.server_port}", "--token", mesh.token]
        yield lambda: subprocess.Popen([BINARY, "follow", run, *map(str, flags)], stdout=subprocess.PIPE)
        server.shutdown()


def test_follow_prints_no_match_that_was_withdrawn_within_the_round(study, tmp_path):
    mesh, folder, _ = study

    def withdraw(deposit):
        mesh.run("withdraw", deposit, "--lab", "lab-0001", "--yes")
        return eventually(lambda: deposit in mesh.json("search", folder / "blank.mgf")["coverage"].get("retired", {}).get("lab-0001", []), "it is retired")

    with two_batches(mesh, tmp_path, "LVNELTEFAGHK", withdraw) as follow, follow() as only:
        assert (only.communicate()[0], only.returncode) == (b"", 0)


def test_follow_once_prints_the_match_that_a_withdrawn_one_had_hidden(study, tmp_path):
    mesh, folder, _ = study

    def withdraw(_):
        mesh.run("withdraw", first, "--lab", "lab-0001", "--yes")
        return eventually(lambda: first in mesh.json("search", folder / "blank.mgf")["coverage"].get("retired", {}).get("lab-0001", []), "it is retired")

    earlier = spectrum("FDETLNVSAGHK") | {"intensity": [2] * 18 + [0]}
    (library := tmp_path / "first.mgf").write_text(mgf_entry(earlier, SEQ="FDETLNVSAGHK") + mgf_entry(spectrum("WYEDGK"), SEQ="WYEDGK"))
    first = mesh.json("deposit", library, "--lab", "lab-0001")["deposit"]
    with two_batches(mesh, tmp_path, "FDETLNVSAGHK", withdraw) as follow, follow() as only:
        assert ([json.loads(it)["deposit"] for it in only.communicate()[0].splitlines()], only.returncode) == ([first + 1], 0)


def test_follow_keeps_context_and_contact_across_a_stop_within_the_round(study, tmp_path):
    def stop(_):
        first.terminate()
        first.wait()

    with two_batches(study[0], tmp_path, "NVATEFLEVTYK", stop) as follow:
        first = follow()
        match = json.loads(first.communicate()[0] + follow().communicate()[0])
    assert match["context"] == {"origin": "synthetic"} and match["contact"]
