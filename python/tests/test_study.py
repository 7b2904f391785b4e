"""A study of 24 samples: its table of samples by proteins, its merge from separate runs, and its tables for other tools."""

import gzip
import json
import os
import pickle
import random
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pandas
import polars
import pyarrow.parquet
import pytest
from conftest import BINARY, PATIENT, eventually, mgf_entry, running
from playwright.sync_api import expect
from pyteomics import mgf
from test_each_file import measured, spectrum, with_this_decoy

import spectramesh

ROOT = Path(__file__).parents[2]
FILES = [f"samples/s{n:02}.mgf" for n in range(24)]
PROTEINS = ["--fasta", "virus.fasta", "--background", "human.fasta"]
INFECTED = range(6)
CHANCE = random.Random(2)


def peptides(count):
    return ["".join(CHANCE.choices("ADEFGHLMNQSTVY", k=11)) + "K" for _ in range(count)]


HOST = {f"H{n}": peptides(4) for n in range(30)}
# No sample has `absent`, and only the second lab has it. No lab has `unheld`. Of `conserved` they have only the host's peptides.
VIRUS = {name: peptides(4) for name in ["capsid", "spike", "faint", "absent", "unheld"]} | {"conserved": HOST["H0"][:2] + peptides(2)}


def in_sample(peptide, number):
    found = measured(peptide, number)
    return found | {"intensity": [it * (1 + number) for it in found["intensity"]]}


def fasta_of(proteins):
    return "".join(f">{name} <b>protein\n{''.join(parts)}\n" for name, parts in proteins.items())


def table(path):
    return pandas.read_csv(path, sep="\t")


def states(folder):
    return table(folder / "samples.tsv").pivot(index="file", columns="proteins", values="state")


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    """Each sample has 30 spectra of the host. The tests run in its folder, where `joint` has the results of all together."""
    folder = tmp_path_factory.mktemp("study")
    (folder / "samples").mkdir()
    for number, name in enumerate(FILES):
        own = [it for protein in ["H0", *CHANCE.sample(list(HOST)[1:], 9)] for it in HOST[protein][:3]]
        own += [*VIRUS["capsid"], *VIRUS["spike"][:2], VIRUS["faint"][0], *VIRUS["unheld"]] * (number in INFECTED)
        (folder / name).write_text("".join(mgf_entry(in_sample(it, number), TITLE=f'"scan" {n}', RTINSECONDS=60 + n) for n, it in enumerate(own)))
    (folder / "virus.fasta").write_text(fasta_of(VIRUS))
    (folder / "human.fasta").write_text(fasta_of(HOST))
    held = {"lab-0000": [*HOST.values(), VIRUS["capsid"], VIRUS["spike"], VIRUS["faint"]], "lab-0001": [VIRUS["absent"]]}
    with running(folder / "mesh", "--labs", "2", "--researchers", "3") as mesh, pytest.MonkeyPatch.context() as patch:
        patch.chdir(folder)
        for lab, proteins in held.items():
            Path("library.mgf").write_text("".join(mgf_entry(spectrum(it), SEQ=it) for protein in proteins for it in protein))
            mesh.await_deposit(FILES[0], lab, mesh.json("deposit", "library.mgf", "--lab", lab)["deposit"])
        identify(mesh, *FILES, *PROTEINS, "--parquet", "-o", "joint")
        yield mesh


def identify(mesh, *arguments, status=0):
    look_up = ["--look-up-proteins"] * ("--fasta" in arguments)
    return mesh.run("identify", *arguments, *look_up, "--deadline-ms", PATIENT, "--require-complete", status=status)


def merge(mesh, *arguments, status=0):
    return mesh.run_alone("identify", "--merge", *arguments, status=status)


@pytest.fixture(scope="module")
def parts(study):
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda n: identify(study, FILES[n], *PROTEINS, "--parquet", "-o", f"parts/{n}"), range(24)))
    return [f"parts/{n}" for n in range(24)]


def test_each_sample_has_a_state_for_each_protein(study):
    blank = dict.fromkeys(["capsid", "spike", "faint", "absent"], "not_detected") | dict.fromkeys(["unheld", "conserved"], "not_searchable")
    infected = blank | {"capsid": "detected", "spike": "detected", "faint": "candidate"}
    assert states(Path("joint")).to_dict("index") == {name: infected if n in INFECTED else blank for n, name in enumerate(FILES)}
    first = table("joint/samples.tsv").query("file == @FILES[0]").set_index("proteins")
    assert list(first.loc["capsid", ["specific_peptides", "spectra", "reason"]]) == [4, 4, "two_peptides"]
    assert list(first.loc["conserved", ["specific_peptides", "shared_peptides", "protein_q_value"]]) == [0, 2, 1]
    assert "18 in all, are too few for an error rate" in Path("joint/summary.json").read_text()


def test_the_hosts_peptides_detect_no_pathogen_without_a_background(study, tmp_path):
    said = identify(study, *FILES[5:7], "--fasta", "virus.fasta", "-o", tmp_path).stderr
    assert list(states(tmp_path).conserved) == ["candidate"] * 2 and "No protein is `detected`" in said


@pytest.mark.usefixtures("real_queries")
def test_no_yeast_is_detected_in_real_human_runs(tmp_path):
    data = Path(os.environ["SPECTRAMESH_DATA"])
    entries = gzip.decompress((data / "federation/queries.mgf.gz").read_bytes()).decode().split("BEGIN IONS")
    (cells := tmp_path / "cells.mgf").write_text("".join("BEGIN IONS" + it for it in entries if re.search("TITLE=(hek293|hela|hct116)", it)))
    labs, yeast, human = sorted(data.glob("federation/labs/*.gz")), data / "studies/yeast_conserved.fasta", data / "studies/human_homologues.fasta"
    with running(tmp_path / "mesh", "--labs", "1") as mesh:
        mesh.run("deposit", *labs, "--lab", "lab-0000")
        mesh.await_deposit(cells, "lab-0000", len(labs))
        found = []
        for flags in ([], ["--background", human]):
            identify(mesh, cells, data / "runs/sml.mgf.gz", "--fasta", yeast, *flags, "-o", tmp_path)
            found.append(set(table(tmp_path / "samples.tsv").state) & {"detected", "candidate"})
    assert found == [{"candidate"}, set()]


def test_enough_groups_have_q_values(study, tmp_path):
    identify(study, *FILES, "--fasta", "human.fasta", "-o", tmp_path)
    detected = table(tmp_path / "samples.tsv").query("state == 'detected'")
    assert len(detected) == 240 and set(detected.reason) == {"q_value"} and set(detected.protein_q_value) == {1 / 240}


def test_a_fasta_file_too_large_to_look_up_lists_only_what_was_found(study, tmp_path):
    (fasta := tmp_path / "large.fasta").write_text(fasta_of(VIRUS | {f"P{n}": ["WWWWWWK"] for n in range(10_000)}))
    said = identify(study, FILES[0], FILES[9], "--fasta", fasta, *PROTEINS[2:], "-o", tmp_path).stderr
    assert list(states(tmp_path)) == ["capsid", "faint", "spike"] and "only the groups that were found" in said
    assert set(states(tmp_path).loc[FILES[9]]) == {"not_detected"}


def test_the_report_has_the_table_as_a_heat_map(study, browser):
    with browser.new_page() as page:
        page.goto(Path("joint/report.html").absolute().as_uri())
        expect(page.locator(".heat tbody th").first).to_have_text("capsid <b>protein")
        counts = [page.locator(f".heat td[title^={state}]").count() for state in ("detected", "candidate", "not_detected", "not_searchable")]
        assert counts == [12, 6, 78, 48]


def test_24_merged_results_equal_one_joint_run(study, parts, tmp_path):
    assert sum(json.loads(Path(it, "summary.json").read_text())["identified_spectra"] for it in parts) == 0
    assert json.loads(Path("joint/summary.json").read_text())["identified_spectra"] == 24 * 30 + 6 * 7
    merge(study, *parts, "--parquet", "-o", tmp_path / "all")
    for name, some in {"first": parts[:7], "rest": parts[7:]}.items():
        merge(study, *some, "-o", tmp_path / name)
    # Elsewhere, where none of the runs' paths leads to a file.
    subprocess.run([BINARY, "identify", "--merge", "first", "rest", "--parquet", "-o", "twice"], cwd=tmp_path, check=True)
    names = sorted(os.listdir("joint"))
    for merged in (tmp_path / "all", tmp_path / "twice"):
        assert sorted(os.listdir(merged)) == names
        assert [it for it in names if (merged / it).read_bytes() != Path("joint", it).read_bytes() and it != "mergeable.jsonl.gz"] == []


def test_one_look_up_serves_a_whole_merge(study, parts, tmp_path):
    identify(study, *FILES[1:], "-o", tmp_path / "bare")
    assert "--fasta or --background" in merge(study, parts[0], tmp_path / "bare", "-o", tmp_path, status=1).stderr
    merge(study, parts[0], tmp_path / "bare", *PROTEINS, "-o", tmp_path)
    assert (tmp_path / "samples.tsv").read_text() == Path("joint/samples.tsv").read_text()
    assert "the labs were not asked" in merge(study, tmp_path / "bare", *PROTEINS, "-o", tmp_path).stderr
    assert set(table(tmp_path / "samples.tsv").query("reason == 'needs --look-up-proteins'").proteins) == {"absent", "unheld", "conserved"}


def test_a_merge_names_a_difference_in_coverage_and_judges_each_file_by_its_own(study, parts, tmp_path):
    identify(study, FILES[9], *PROTEINS, "--exclude-labs", "lab-0001", "-o", narrow := tmp_path / "narrow")
    done = merge(study, parts[0], narrow, "-o", tmp_path, "--json")
    summary = json.loads(done.stdout)
    assert summary["coverage_differences"] == {"lab-0001": {"up to deposit 1": [parts[0]], "missing (excluded)": [str(narrow)]}}
    assert (summary["status"], summary["uneven_coverage"]) == ("partial", True) and "coverage of lab-0001" in done.stderr
    assert list(states(tmp_path).absent) == ["not_detected", "not_searchable"]


def test_a_merge_keeps_apart_two_files_of_one_name(study, tmp_path):
    for name in "ab":
        (tmp_path / name).mkdir()
        shutil.copy(FILES["ab".index(name)], tmp_path / name / "run.mgf")
        subprocess.run(study.command("identify", "run.mgf", "-o", ".", "--deadline-ms", PATIENT), cwd=tmp_path / name, check=True)
    merge(study, tmp_path / "a", tmp_path / "b", "-o", tmp_path)
    assert sorted(set(table(tmp_path / "psms.tsv").file)) == [str(tmp_path / it / "run.mgf") for it in "ab"]


def test_a_merge_refuses_what_cannot_be_counted_together(study, parts, tmp_path):
    identify(study, FILES[1], *PROTEINS, "--precursor-ppm", 10, "-o", tmp_path / "narrow")
    identify(study, FILES[1], *PROTEINS, "--fdr", 0.05, "-o", tmp_path / "lax")
    saved = Path(parts[1], "mergeable.jsonl.gz").read_bytes()
    text = gzip.decompress(saved)
    broken = {"cut": saved[:-4], "short": gzip.compress(text.rpartition(b"\n")[0]), "later": gzip.compress(text.replace(b'"format":1', b'"format":2', 1))}
    for name, content in broken.items():
        (tmp_path / name).mkdir()
        (tmp_path / name / "mergeable.jsonl.gz").write_bytes(content)
    refusals = {"narrow": "`precursor_ppm`", "lax": "--fdr", "cut": "damaged", "short": "damaged", "later": "later release", "none": "no finished results"}
    for other, words in [*((tmp_path / name, words) for name, words in refusals.items()), (parts[0], "count twice"), ("joint", "count twice")]:
        assert words in merge(study, parts[0], other, "-o", tmp_path / "out", status=1).stderr
    assert "--variants" in merge(study, parts[0], *PROTEINS, "--variants", "-o", tmp_path / "out", status=2).stderr
    assert not (tmp_path / "out").exists()
    assert "give -o another" in merge(study, *parts[:2], "-o", parts[0], status=1).stderr
    merge(study, parts[0], tmp_path / "lax", "--fdr", 0.05, "-o", tmp_path / "out")


def test_the_results_that_a_release_has_saved_can_be_merged(study, tmp_path):
    for folder in (ROOT / "testdata/mergeable").iterdir():
        merge(study, folder, "-o", tmp_path)
        # 0.5.0 did not save the form in which a lab holds a protein without a hit, so that may be any.
        unproven = (folder / "samples.tsv").read_text().replace("\tabsent\tnot_detected\t1\t\t", "\tabsent\tnot_searchable\t1\tneeds --look-up-proteins\t")
        assert (tmp_path / "samples.tsv").read_text() == unproven


def test_the_command_says_beforehand_that_the_budget_will_not_last(study, tmp_path):
    def dry_run(*files, status):
        return json.loads(study.run("identify", *files, "-o", tmp_path / "dry", "--dry-run", "--json", *researcher, status=status).stdout)

    researcher, lab = ["--researcher", "researcher-0001"], ["--lab", "lab-0000"]
    assert dry_run(*FILES, status=0) == {"cost": 2 * (24 * 30 + 6 * 11), "fits": True, "left": {}, "missing": {}}
    study.run("policy", "allow", "researcher-0001", *lab)
    study.run("policy", "budget", 500, *lab)
    assert [dry_run(*FILES[6:14], status=0)["left"] for _ in range(2)] == [{"lab-0000": 500}] * 2
    assert "budget" not in identify(study, *FILES[6:11], *researcher, "-o", tmp_path).stderr
    assert dry_run(*FILES[11:15], status=3)["left"] == {"lab-0000": 200} and not (tmp_path / "dry").exists()
    said = identify(study, *FILES[11:15], *researcher, "-o", tmp_path, status=3).stderr
    assert said.startswith("warning: Your daily budget will not last. This run takes up to 240 spectra of it, and 200 are left at lab-0000.")
    assert "budget" not in identify(study, *FILES[11:15], *researcher, "--exclude-labs", "lab-0000", "-o", tmp_path).stderr


def test_a_lab_that_declines_the_look_up_leaves_absence_unproven(study, tmp_path):
    researcher, lab = ["--researcher", "researcher-0002"], ["--lab", "lab-0001"]
    study.run("policy", "allow", "researcher-0002", *lab)
    study.run("policy", "budget", 1, *lab)
    (run := tmp_path / "run.mgf").write_text(mgf_entry(measured(HOST["H1"][0], 0)))
    assert "looked up, such as lab-0001 (declined)" in identify(study, run, *PROTEINS, *researcher, "-o", tmp_path, status=3).stderr
    assert list(states(tmp_path).absent) == ["not_searchable"]


@pytest.mark.filterwarnings("error")
def test_the_labs_get_no_peptide_of_the_fasta_file_unless_that_is_asked_for(study, tmp_path):
    def left():
        return json.loads(study.run("identify", run, "-o", tmp_path / "dry", "--dry-run", "--json", *researcher).stdout)["left"]["lab-0001"]

    researcher, lab = ["--researcher", "researcher-0001"], ["--lab", "lab-0001"]
    (run := tmp_path / "run.mgf").write_text(mgf_entry(measured(HOST["H1"][0], 0)))
    study.run("policy", "allow", "researcher-0001", *lab)
    study.run("policy", "budget", 100_000, *lab)
    common = run, "--deadline-ms", PATIENT, "--labs", "lab-0001", *researcher, "-o", tmp_path
    client, spent = spectramesh.Client(study.url, study.manifest["researchers"][1]["token"]), []
    for search in [
        lambda: study.run("identify", *common),
        lambda: study.run("identify", *common, *PROTEINS),
        lambda: client.identify(run, labs="lab-0001", deadline_ms=PATIENT),
        lambda: client.identify(run, labs="lab-0001", deadline_ms=PATIENT, fasta="virus.fasta"),
        lambda: study.run("identify", *common[:-1], tmp_path / "asked", *PROTEINS, "--look-up-proteins"),
    ]:
        before = left()
        search()
        spent.append(before - left())
    assert spent[0] == spent[1] and spent[2] == spent[3] and spent[4] > spent[1] + 20
    assert set(map(tuple, table(tmp_path / "samples.tsv")[["state", "reason"]].values)) == {("not_searchable", "needs --look-up-proteins")}


@pytest.mark.parametrize(
    ("reason", "entry"),
    [
        ("no_confident_match", mgf_entry(measured(VIRUS["unheld"][0], 0))),
        ("unfit_spectra", re.sub("CHARGE=.*\n", "", mgf_entry(measured(HOST["H1"][0], 0)))),
    ],
    ids=["unmatched", "no_charge"],
)
def test_a_file_in_which_nothing_can_match_has_no_negative_result(study, tmp_path, reason, entry):
    (run := tmp_path / "run.mgf").write_text(entry)
    identify(study, run, FILES[9], *PROTEINS, "-o", tmp_path)
    rows = table(tmp_path / "samples.tsv").fillna("").query("proteins == 'absent'")
    assert list(map(tuple, rows[["state", "reason"]].values)) == [("not_searchable", reason), ("not_detected", "")]


def test_a_merge_that_is_given_no_background_keeps_that_of_the_runs(study, parts, tmp_path):
    merge(study, *parts, *PROTEINS[:2], "-o", tmp_path)
    assert (tmp_path / "samples.tsv").read_text() == Path("joint/samples.tsv").read_text()
    (other := tmp_path / "other.fasta").write_text(fasta_of({"conserved": VIRUS["conserved"]}))
    assert "give the --background too" in merge(study, *parts, "--fasta", other, "-o", tmp_path, status=1).stderr


def test_the_guides_snakefile_runs(study, tmp_path):
    for name in ("samples", "virus.fasta", "human.fasta"):
        (tmp_path / name).symlink_to(Path(name).absolute())
    (tmp_path / "Snakefile").write_text(re.search("```snakemake\n(.*?)```", (ROOT / "docs/guide/studies.md").read_text(), re.DOTALL)[1])
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/spectramesh").symlink_to(BINARY)
    exported = {"PATH": f"{tmp_path}/bin:{os.environ['PATH']}", "HOME": str(tmp_path), "SPECTRAMESH_URL": study.url, "SPECTRAMESH_TOKEN": study.token}
    subprocess.run([pipeline_python(), "-m", "snakemake", "--cores", "4"], cwd=tmp_path, env=os.environ | exported, check=True)
    assert (tmp_path / "study/samples.tsv").read_text() == Path("joint/samples.tsv").read_text()


def pipeline_python():
    if "PIPELINE_PYTHON" not in os.environ:
        pytest.skip("PIPELINES NOT CHECKED: set PIPELINE_PYTHON to a Python with snakemake and psm_utils")
    return os.environ["PIPELINE_PYTHON"]


def test_psm_utils_finds_each_spectrum_of_several_runs(study, tmp_path):
    (decoys := tmp_path / "Decoys.v2.mgf.gz").write_bytes(gzip.compress(mgf_entry(with_this_decoy(spectrum(HOST["H1"][0])), TITLE="d", RTINSECONDS=6).encode()))
    identify(study, *FILES[:2], decoys, *PROTEINS, "-o", tmp_path)
    script = """
import gzip, json, sys
from psm_utils.io import read_file
from pyteomics import mgf
files = json.loads(sys.argv[2])
read = lambda path: mgf.MGF((gzip.open if path.endswith("gz") else open)(path, "rt"))
spectra = {(run, it["params"]["title"]): it["params"] for run, path in files.items() for it in read(path)}
matches = read_file(sys.argv[1])
for match in matches:
    own = spectra[match.run, match.spectrum_id]
    isotopes = float(match.rescoring_features["isotope_error"]) * 1.00335 / 2
    assert abs(match.peptidoform.theoretical_mz + isotopes - own["pepmass"][0]) < 0.02 and abs(match.retention_time * 60 - own["rtinseconds"]) < 0.01, match
print(sum(not it.is_decoy for it in matches), sum(it.is_decoy for it in matches), sum(it.protein_list == ["capsid"] for it in matches))
"""
    files = json.dumps({"s00": FILES[0], "s01": FILES[1], "Decoys.v2": str(decoys)})
    counts = subprocess.run([pipeline_python(), "-c", script, tmp_path / "psm_utils.tsv", files], stdout=subprocess.PIPE, check=True).stdout
    targets, of_decoys, of_capsid = map(int, counts.split())
    assert (targets, of_capsid) == (74, 8) and of_decoys >= 1


def test_parquet_has_the_cells_of_the_tsv_and_the_coverage(study):
    for name in ("psms", "peptides", "proteins", "samples"):
        typed, text = pandas.read_parquet(f"joint/{name}.parquet"), table(f"joint/{name}.tsv").dropna(axis="columns", how="all")
        pandas.testing.assert_frame_equal(typed[text.columns], text, atol=0.01, check_dtype=False)
        summary = json.loads(pyarrow.parquet.read_metadata(f"joint/{name}.parquet").metadata[b"spectramesh"])
        assert summary["coverage"]["covered"] == {"lab-0000": 1, "lab-0001": 1}


def test_the_commands_parquet_files_have_one_schema_whatever_they_hold(study, tmp_path):
    identify(study, FILES[9], "--labs", "lab-0001", "--parquet", "-o", tmp_path)
    assert pyarrow.parquet.read_schema(tmp_path / "psms.parquet") == pyarrow.parquet.read_schema("joint/psms.parquet")
    identify(study, FILES[9], "-o", tmp_path)
    assert not list(tmp_path.glob("*.parquet"))
    pandas.DataFrame({"theirs": [1]}).to_parquet(tmp_path / "psms.parquet")
    assert "would replace psms.parquet" in identify(study, FILES[9], "--parquet", "-o", tmp_path, status=1).stderr
    study.run("lookup", "--fasta", "virus.fasta", "-o", tmp_path / "held.parquet", "-o", tmp_path / "held.tsv")
    held = pandas.read_parquet(tmp_path / "held.parquet")
    assert list(held) == list(table(tmp_path / "held.tsv")) and held.spectra.sum() == 18


@pytest.mark.filterwarnings("ignore::spectramesh.PartialAnswerWarning")
@pytest.mark.parametrize("verb", ["search", "seen", "identify", "variants", "lookup_proteins"])
def test_two_of_the_packages_tables_can_be_read_as_one(study, tmp_path, verb):
    client = spectramesh.Client.from_mesh(study.folder)
    arguments = {"variants": [FILES[0], "virus.fasta"], "lookup_proteins": ["virus.fasta"]}.get(verb, [FILES[0]])
    frames = [getattr(client, verb)(*arguments, where=where, deadline_ms=PATIENT).to_pandas() for where in ({"organism": "nothing"}, None)]
    for number, frame in enumerate(frames):
        frame.to_parquet(tmp_path / f"{number}.parquet")
    first, second = (pyarrow.parquet.read_schema(tmp_path / f"{number}.parquet") for number in range(2))
    assert first == second and not any("null" in str(it) for it in first.types)
    assert len(pandas.read_parquet(tmp_path)) == len(polars.read_parquet(tmp_path)) == sum(map(len, frames))


@pytest.fixture
def client(study, monkeypatch):
    monkeypatch.setenv("SPECTRAMESH_URL", ",".join(study.manifest["gateways"]))
    monkeypatch.setenv("SPECTRAMESH_TOKEN", study.token)
    return spectramesh.Client()


def assert_is_the_commands(frame, name):
    pandas.testing.assert_frame_equal(frame, pandas.read_parquet(f"joint/{name}.parquet"))


def test_the_package_writes_the_commands_folder_and_has_its_tables(client, tmp_path):
    found = client.identify(FILES, fasta="virus.fasta", background="human.fasta", look_up_proteins=True, output=tmp_path, parquet=True, deadline_ms=PATIENT)
    assert [it for it in os.listdir("joint") if (tmp_path / it).read_bytes() != Path("joint", it).read_bytes() and it != "mergeable.jsonl.gz"] == []
    ours, commands = (gzip.decompress(Path(folder, "mergeable.jsonl.gz").read_bytes()).splitlines() for folder in (tmp_path, "joint"))
    assert ours[1:] == commands[1:] != []
    assert json.loads(ours[0]) == json.loads(commands[0])
    found = pickle.loads(pickle.dumps(found))
    for name, frame in {"samples": found.samples, "proteins": found.proteins, "peptides": found.study.peptides}.items():
        assert_is_the_commands(frame, name)
    columns = ["file", "id", "peptide", "q_value", "identified", "verdict"]
    pandas.testing.assert_frame_equal(found.to_pandas()[columns], pandas.read_parquet("joint/psms.parquet")[columns])
    assert any("`background`" in it for it in found.study.warnings)


def test_the_package_merges_its_own_runs_with_the_commands(client, parts, tmp_path):
    client.identify(Path(FILES[0]), fasta="virus.fasta", background="human.fasta", look_up_proteins=True, output=tmp_path, deadline_ms=PATIENT)
    merged = spectramesh.merge([tmp_path, *parts[1:]])
    assert_is_the_commands(merged.samples, "samples")
    assert_is_the_commands(merged.psms, "psms")
    with pytest.raises(ValueError, match="count twice"):
        spectramesh.merge([tmp_path, parts[0]])


@pytest.mark.parametrize("table_of", [pandas.DataFrame, polars.DataFrame])
def test_a_table_of_spectra_is_judged_as_its_files_are(client, table_of):
    rows = [
        {"file": name, "id": it["params"]["title"], "precursor_mz": it["params"]["pepmass"][0], "charge": 2}
        | {"mz": it["m/z array"].tolist(), "intensity": it["intensity array"].tolist()}
        for name in FILES
        for it in mgf.MGF(name)
    ]
    found = client.identify(table_of(rows), fasta="virus.fasta", background="human.fasta", look_up_proteins=True, deadline_ms=PATIENT)
    assert_is_the_commands(found.samples, "samples")
    answer = client.search(table_of([rows[0] | {"charge": None, "id": None}, rows[-1]]), deadline_ms=PATIENT)
    assert [(it.file, it.id, bool(it.hits)) for it in answer] == [(FILES[0], "index=0", True), (FILES[-1], rows[-1]["id"], True)]
    with pytest.raises(spectramesh.SpectrumError, match="lacks precursor_mz"):
        client.search(table_of([{"mz": [1.0], "intensity": [1.0]}]))


@pytest.mark.filterwarnings("ignore:.*no id such as")
def test_a_shuffled_table_keeps_its_order_and_points_into_no_file(client, tmp_path):
    wanted = [it for protein in HOST.values() for it in protein]
    rows = [measured(it, 0) | {"file": "ab"[n % 2] + ".mgf", "charge": 2} for n, it in enumerate(wanted)]
    frame = pandas.DataFrame([rows[0] | {"precursor_mz": -1}, *rows])
    found = client.identify(frame, skip_invalid=True, output=tmp_path, deadline_ms=PATIENT)
    assert [(it.id, it.peptide) for it in found] == [(f"index={n}", it) for n, it in enumerate(wanted, 1)]
    assert list(found.answer.to_pandas().query("rank == 1").peptide) == wanted
    assert all(it.identified for it in found) and len(table(tmp_path / "results.ssl")) == 0
    assert "]:index=" not in (tmp_path / "results.mztab").read_text() and any("no id such as" in it for it in found.study.warnings)


def test_the_package_searches_several_files_and_spectrum_utils_objects(client):
    frame = client.search((Path(it) for it in FILES[5:7]), k=1, deadline_ms=PATIENT).to_pandas()
    assert frame.file.value_counts().to_dict() == {FILES[5]: 41, FILES[6]: 30}
    found = spectrum(HOST["H1"][0])
    one = SimpleNamespace(identifier="a", precursor_charge=2, **found)
    assert [(it.id, it.hits[0].peptide) for it in client.search(one, deadline_ms=PATIENT)] == [("a", HOST["H1"][0])]


def test_the_package_refuses_before_it_searches(client, monkeypatch):
    for error, words, arguments in [
        (spectramesh.SpectrumError, "count twice", {"spectra": [FILES[0], FILES[0]]}),
        (FileNotFoundError, "absent.mgf", {"spectra": [FILES[0], "absent.mgf"]}),
        (FileNotFoundError, "given with `fasta`", {"spectra": FILES[0], "fasta": "absent.fasta"}),
        (ValueError, "not a FASTA file", {"spectra": FILES[0], "fasta": FILES[1]}),
        (ValueError, "only with `fasta`", {"spectra": FILES[0], "background": "human.fasta"}),
    ]:
        with pytest.raises(error, match=words):
            spectramesh.Client("http://127.0.0.1:9", "token", patience=0).identify(**arguments)
    with pytest.raises(ValueError, match="needs `fasta`"):
        _ = client.identify(FILES[0], deadline_ms=PATIENT).samples
    monkeypatch.delenv("SPECTRAMESH_TOKEN")
    with pytest.raises(ValueError, match="SPECTRAMESH_TOKEN"):
        spectramesh.Client()


@pytest.mark.filterwarnings("ignore::spectramesh.PartialAnswerWarning")
def test_the_package_warns_that_the_budget_will_not_last(study):
    study.run("policy", "allow", "researcher-0002", "--lab", "lab-0001")
    study.run("policy", "budget", 1, "--lab", "lab-0001")
    with pytest.warns(spectramesh.BudgetWarning, match="left at lab-0001"):
        spectramesh.Client(study.url, study.manifest["researchers"][2]["token"]).identify(FILES[6:10], deadline_ms=PATIENT)


def test_the_package_notices_a_context_that_is_corrected_during_a_run(study, client):
    def corrected_midway():
        yield spectrum(HOST["H1"][0])
        study.run("lab", "context", 1, "--origin", "synthetic", "--lab", "lab-0001")
        eventually(lambda: client.lookup(VIRUS["absent"][0], where=where, deadline_ms=PATIENT).labs, "the correction has effect")

    where = {"origin": "synthetic"}
    with pytest.warns(spectramesh.UnevenCoverageWarning, match="corrected during the run.*lab-0001"):
        assert client.identify(corrected_midway(), where=where, deadline_ms=PATIENT).coverage.uneven


@pytest.mark.parametrize("where", [None, {"organism": "nothing"}])
def test_a_table_is_the_same_whether_or_not_the_hits_were_looked_at(mesh, queries, where):
    with mesh.guarded("lab-0003", "block"), pytest.warns(spectramesh.PartialAnswerWarning):
        answer = spectramesh.Client.from_mesh(mesh.folder).search([queries] * 3, precursor_da=5, where=where, deadline_ms=PATIENT)
    first = answer.to_pandas()
    assert len(first) == sum(len(result.hits) or 1 for result in answer) and first.usi.notna().any() == (where is None)
    pandas.testing.assert_frame_equal(first, answer.to_pandas())
