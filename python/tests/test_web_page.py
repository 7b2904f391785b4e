"""The web page, in headless Chromium."""

import base64
import gzip
import json
import random
import re
import struct
import subprocess
import sys
import zlib

import pytest
from conftest import BINARY, ODD_FILES, ODD_FOLDER, PATIENT, PEPTIDES, USI, spectrum_of
from playwright.sync_api import Error, expect

import spectramesh.spectra

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

expect.set_options(timeout=60_000)


@pytest.fixture
def page(browser, mesh):
    """Fails its test on any script error, and on any request that leaves the gateway."""
    page = browser.new_page(viewport={"width": 1440, "height": 900})
    faults = []
    page.on("pageerror", lambda error: faults.append(error))
    page.on("request", lambda request: request.url.startswith(mesh.url) or faults.append(request.url))
    page.goto(f"{mesh.url}/#token={mesh.token}")
    page.locator("[name=deadline_ms]").evaluate(f"field => field.value = {PATIENT}")
    yield page
    page.close()
    assert not faults


def test_one_click_shows_an_example_with_a_good_hit(page):
    page.click("#example")
    expect(page.locator("#status")).to_have_text("Complete: 4 of 4 labs")
    assert float(page.locator("#hits tbody td").nth(2).inner_text()) > 0.6
    expect(page.locator("#plot .query .ion.y").nth(3)).to_be_visible()
    assert "token" not in page.url
    expect(page.locator("#notice")).to_contain_text("example was generated")
    expect(page.locator("#generated")).to_be_visible()


def test_a_dropped_file_is_labelled_and_mirrored_where_the_lab_allows(page, queries):
    make = "text => { const drag = new DataTransfer(); drag.items.add(new File([text], 'q.mgf')); return drag; }"
    page.dispatch_event("#drop", "drop", {"dataTransfer": page.evaluate_handle(make, queries.read_text())})
    expect(page.locator("#plot .library .peak")).to_have_count(16)
    expect(page.locator("#source")).to_contain_text(USI)

    # Every peak of this one is a b or y ion, if both modifications are placed rightly.
    page.locator("#spectra button").nth(1).click()
    expect(page.locator("#mirror-note")).to_contain_text("lab-0001 does not show")
    expect(page.locator("#hits tbody td").nth(1)).to_have_text(list(PEPTIDES)[1])
    for series in "by":
        expect(page.locator(f"#plot .query .peak.{series}")).to_have_count(9)
    expect(page.locator("#plot .library")).to_have_count(0)

    page.locator("#spectra button").nth(2).click()
    expect(page.locator("#source")).to_contain_text("No covered lab")


def test_pasted_peaks_are_searched_and_a_paused_lab_is_named(page, mesh, queries):
    spectrum = spectrum_of(list(PEPTIDES)[1], "pasted")
    page.click("#paste summary")
    page.fill("#paste [name=precursor]", str(spectrum["precursor_mz"]))
    page.fill("#paste [name=peaks]", "\n".join(f"{mz}\t{y}" for mz, y in zip(spectrum["mz"], spectrum["intensity"])))
    with mesh.paused("lab-0001", queries):
        page.click("#paste button")
        expect(page.locator("#status")).to_have_text("Partial: 3 of 4 labs")
    expect(page.locator("#lab-notes")).to_contain_text("lab-0001")


def test_a_lab_that_declines_says_why_and_whom_to_ask(page, mesh, queries):
    with mesh.guarded("lab-0001", "block"):
        page.set_input_files("#file", queries)
        expect(page.locator("#lab-notes")).to_contain_text("not on the lab's access list")
    expect(page.locator("#lab-notes")).to_contain_text("For lab-0001, ask")


def test_a_wrong_token_and_a_truncated_file_are_explained(page, queries, tmp_path):
    cut = tmp_path / "cut.mgf"
    cut.write_text(queries.read_text()[:-10])
    page.fill("#token", "wrong")
    page.set_input_files("#file", cut)
    expect(page.locator("#error")).to_contain_text("cut off")
    page.set_input_files("#file", queries)
    expect(page.locator("#error")).to_contain_text("token")


def test_one_click_on_a_hit_lists_the_labs_that_hold_its_peptide(page, mesh, queries):
    page.set_input_files("#file", queries)
    page.locator("#spectra button").nth(1).click()
    ask = page.get_by_role("button", name=f"Which labs hold {list(PEPTIDES)[1]}?")
    ask.click()
    expect(page.locator("#lookup")).to_contain_text("Complete: it is at 1 of the 4 labs covered.")
    assert page.locator("#lookup td").all_inner_texts()[:2] == ["lab-0001", "1"]
    with mesh.guarded("lab-0001", "block"):
        ask.click()
        expect(page.locator("#lookup")).to_contain_text("may hold it too: lab-0001 (declined)")


def test_two_thousand_labs_fit_on_the_screen_and_their_text_stays_text(page, queries):
    def enlarge(route):
        answer = route.fetch().json()
        covered = {f"lab-{n:04}": 3 for n in range(2000) if n % 100 != 7}
        missing = {f"lab-{n:04}": "stalled" for n in range(7, 2000, 100)}
        answer |= {"status": "partial", "coverage": {"covered": covered, "missing": missing}}
        route.fulfill(body=json.dumps(answer | {"contacts": {"lab-0000": "<b>Ada</b>"}}))

    page.route("**/v1/search", enlarge)
    page.set_input_files("#file", queries)
    expect(page.locator("#status")).to_have_text("Partial: 1,980 of 2,000 labs")
    expect(page.locator("#lab-notes span")).to_have_count(20)
    expect(page.locator("#source")).to_contain_text("<b>Ada</b>")
    assert page.locator("#coverage").bounding_box()["height"] < 600
    page.fill("#lab-filter", "1907")
    expect(page.locator("#lab-notes")).to_contain_text("lab-1907: missing, stalled")


def test_a_run_across_a_restore_is_uneven_though_the_counts_are_the_same(page):
    is_uneven = """async (eras) => {
        await (await import("/web/engine.js")).loaded();
        const run = new (await import("/web/run-coverage.js")).RunCoverage();
        for (const era of eras) run.add({ status: "complete", coverage: { covered: { hill: 2 }, missing: {}, era } }, 1);
        return run.isUneven;
    }"""
    assert [page.evaluate(is_uneven, eras) for eras in (["a", "a"], ["a", "b"])] == [False, True]


READ = """async (field) => {
    const [entries, { readFile }] = [[], await import("/web/files.js")];
    const failure = await readFile(field.files[0], (some) => entries.push(...some)).then(() => null, (error) => error.message);
    return JSON.stringify([entries, failure], (_, value) => (value instanceof Float64Array ? [...value] : value));
}"""


def reading_on(page, path):
    """The entries that the page's reader gives, and why it could not read to the end."""
    page.locator("#file").evaluate("field => field.onchange = null")
    page.set_input_files("#file", [])
    page.set_input_files("#file", path)
    return json.loads(page.locator("#file").evaluate(READ))


def said_by_inspect(path):
    said = subprocess.run([BINARY, "inspect", path], capture_output=True, text=True)
    return (said.stdout + said.stderr).replace(str(path), path.name)


def entries_on(page, path):
    entries, failure = reading_on(page, path)
    if failure:
        raise Error(failure)
    return entries


def test_the_page_refuses_the_entries_that_the_command_line_refuses_and_no_others(page, tmp_path):
    peaks = ["102,09204 5", "102,09204", "102.1,5", "102.1;5", "102.1 5,5", "0x10 5", "102.1", "102.1 NaN", "102.1 1e39",
             "Infinity 5", "1_0 5", "102.1 5 2+", '102.1 5"y1"', "102.1 5; 103.1 6;", "102.1 5; 103,1 6", "1e2\t.5", "1/K0=0.9",
             "# 1,5", "102,1 5 note=x"]
    headers = ["PEPMASS=500,25", "PEPMASS=500abc", "PEPMASS=", "PEPMASS=-500", "PEPMASS=40001", "PEPMASS=500 1e4 2-",
               "PEPMASS=500 1e4 2+", "PEPMASS=0\nPEPMASS=500", "PEPMASS=500\nPEPMASS=x"]
    charges = ["2.5", "2-", "-2", "two", "300", "2+ and 3+", "2.0+", "0", "", "Mr", "2-\nCHARGE=2+"]
    bodies = [f"PEPMASS=500\n{line}" for line in peaks] + headers + [f"PEPMASS=500\nCHARGE={z}" for z in charges]
    text = "".join(f"BEGIN IONS\nTITLE=e{n}\n{body}\n200.1 5\nEND IONS\n" for n, body in enumerate(bodies))
    path = tmp_path / "odd.mgf"
    path.write_text("BEGIN IONS\nTITLE=unclosed\nPEPMASS=500\n" + text + "200.1 5\nEND IONS\n")

    problems = json.loads(subprocess.check_output([BINARY, "inspect", path, "--json"]))["problems"]
    on_page = [entry["problem"] for entry in entries_on(page, path) if "problem" in entry]
    assert on_page == [problem.replace(str(path), path.name) for problem in problems]
    assert "(e0)" in str(on_page) and "(e11)" not in str(on_page)


def test_the_page_reads_the_odd_files_as_the_command_line_does(page):
    def reading(name):
        try:
            spectra = [entry.get("spectrum") for entry in entries_on(page, ODD_FOLDER / name)]
        except Error as error:
            assert error.message in said_by_inspect(ODD_FOLDER / name)
            return "unreadable"
        return [[it[key] for key in ("id", "precursor_mz", "charge", "mz", "intensity")] if it else "problem" for it in spectra]

    assert {name: reading(name) for name in ODD_FILES} == ODD_FILES


@pytest.mark.parametrize("count", [10, 1000])
def test_the_page_gives_every_whole_spectrum_before_the_cut_in_a_packed_mzml(page, count, tmp_path):
    text = (ODD_FOLDER / "renamed-terms.mzML").read_text()
    first, packer = re.search("<spectrum .*?</spectrum>", text, re.DOTALL), zlib.compressobj(wbits=31)
    packed = packer.compress((text[: first.start()] + first[0] * count).encode()) + packer.flush(zlib.Z_SYNC_FLUSH)
    (tmp_path / "cut.mzML.gz").write_bytes(packed)
    entries, failure = reading_on(page, tmp_path / "cut.mzML.gz")
    assert len(entries) == count and "cut off" in failure


def test_the_page_reads_past_a_long_index_to_the_checksum(page, tmp_path):
    text, path = (ODD_FOLDER / "renamed-terms.mzML").read_bytes(), tmp_path / "indexed.mzML.gz"
    index = base64.b64encode(random.Random(0).randbytes(400_000))
    packed = bytearray(gzip.compress(text + b"<!--" + index + b"-->"))
    path.write_bytes(packed)
    assert len(entries_on(page, path)) == len(ODD_FILES["renamed-terms.mzML"])
    packed[-8] ^= 1
    path.write_bytes(packed)
    with pytest.raises(Error, match="damaged"):
        entries_on(page, path)


def test_the_page_reads_every_mzml_of_a_concatenated_file(page, tmp_path):
    text, path = (ODD_FOLDER / "renamed-terms.mzML").read_bytes(), tmp_path / "joined.mzML.gz"
    ids = [it[0] for it in ODD_FILES["renamed-terms.mzML"]]
    path.write_bytes(gzip.compress(text) * 2)
    assert len(entries_on(page, path)) == 2 * len(ids)
    plain = text.decode()
    indexed = f"<indexedmzML>{plain[plain.index('<mzML') :]}<indexList></indexList></indexedmzML>"
    for text in [plain, indexed]:
        cuts = [text[:10], text[: text.rindex("<spectrum ")], text[: text.index("</spectrumList>")], text.rstrip()[:-3]]
        assert ids_on(page, (text * 3 + "\n<!-- the end -->\n").encode()) == ids * 3
        for broken in [text + "x", text + "<?xml version='1.0'?>", *cuts, *(text + cut for cut in cuts), *(cut + text for cut in cuts[1:])]:
            (tmp_path / "run.mzML").write_text(broken)
            failure = reading_on(page, tmp_path / "run.mzML")[1]
            assert failure and failure in said_by_inspect(tmp_path / "run.mzML")


def as_file(content):
    return {"name": "run.mzML", "mimeType": "text/xml", "buffer": content}


def ids_on(page, content):
    return [entry["spectrum"]["id"] for entry in entries_on(page, as_file(content))]


def test_the_page_reads_mzml_alike_wherever_its_pieces_end(page):
    for size in [1, 2, 3, 7]:

        def in_small_pieces(route, _, size=size):
            response = route.fetch()
            assert "PIECE_BYTES = 8 << 20" in response.text()
            route.fulfill(response=response, body=response.text().replace("8 << 20", str(size)))
            altered.append(size)

        altered = []
        page.route("**/worker.js", in_small_pieces)
        for name in ["comments.mzML", "latin-1.mzML"]:
            assert ids_on(page, (ODD_FOLDER / name).read_bytes()) == [it[0] for it in ODD_FILES[name]]
        assert altered == [size, size]


def test_the_page_unpacks_what_the_zstd_library_packs_and_notices_damage(page):
    def on_page(packed, count):
        def term(number, value=""):
            return f'<cvParam accession="MS:{number}" value="{value}"/>'

        rest = f"{term(1000523)}{term(1003780)}<binary>{base64.b64encode(packed).decode()}</binary>"
        arrays = "".join(f"<binaryDataArray>{term(kind)}{rest}</binaryDataArray>" for kind in (1000514, 1000515))
        precursor = f"<precursor><selectedIonList><selectedIon>{term(1000744, 500)}</selectedIon></selectedIonList></precursor>"
        content = f"{term(1000511, 2)}<precursorList>{precursor}</precursorList><binaryDataArrayList>{arrays}</binaryDataArrayList>"
        text = f'<mzML><run><spectrumList><spectrum id="a" defaultArrayLength="{count}">{content}</spectrum></spectrumList></run></mzML>'
        (entry,) = entries_on(page, as_file(text.encode()))
        return entry["spectrum"]["mz"] if "spectrum" in entry else None

    pick, option = random.Random(1), zstd.CompressionParameter
    for count in [1, 5, 40, 700, 40_000]:
        for mz in [sorted(1 + pick.randrange(1 << 20) / 512 for _ in range(count)), [7.0] * count, [1 + pick.random() for _ in range(count)]]:
            for level in [1, 19]:
                packed = zstd.compress(struct.pack(f"<{count}d", *mz), options={option.compression_level: level, option.checksum_flag: 1})
                assert on_page(packed, count) == mz
            assert on_page(packed[:-1], count) is None and on_page(packed[:-1] + bytes([packed[-1] ^ 1]), count) is None
    assert on_page(b"".join(zstd.compress(struct.pack("<d", mz)) for mz in (1, 2)), 2) == [1, 2]
    assert on_page(zstd.compress(bytes(1 << 28)), 1) is None


def test_the_page_and_the_package_cut_an_id_where_the_command_line_does(page, mesh, tmp_path):
    titles = ["a" * 1024, "a" * 1025, "a" + "µ" * 600]
    path = tmp_path / "long.mgf"
    path.write_text("".join(f"BEGIN IONS\nTITLE={title}\nPEPMASS=500\n200.1 5\nEND IONS\n" for title in titles), "utf-8")
    expected = [result["id"] for result in mesh.json("search", path, "--deadline-ms", PATIENT)["results"]]
    assert expected == ["a" * 1024, "a" * 1024, "a" + "µ" * 511]
    assert [spectrum.id for spectrum in spectramesh.spectra.entries_of(path)] == expected
    assert [entry["spectrum"]["id"] for entry in entries_on(page, path)] == expected


def test_pasted_peaks_with_decimal_commas_are_refused(page):
    page.click("#paste summary")
    page.fill("#paste [name=precursor]", "500.25")
    page.fill("#paste [name=peaks]", "102,09204\t1200")
    page.click("#paste button")
    expect(page.locator("#error")).to_contain_text("decimal points")


def test_the_page_reads_real_files_as_pyteomics_does(page, real_queries):
    for path, count in real_queries.items():
        entries = entries_on(page, path)
        assert len(entries) == count, path
        for entry, expected in zip(entries, spectramesh.spectra.entries_of(path)):
            if isinstance(expected, spectramesh.SpectrumError):
                assert "problem" in entry, path
            else:
                assert entry["spectrum"] | {"id": ""} == vars(expected) | {"id": ""}, path


def test_a_fasta_of_two_gzip_members_is_looked_up_whole_and_a_cut_one_is_refused(page):
    packed = gzip.compress(b">first\nLVNELTEFAK\n") + gzip.compress(b">second\nSAMPLEWHYR\n")
    page.click("#find summary")
    for content, words in [(packed, "second"), (packed[:-9], "cut off or damaged")]:
        page.set_input_files("[name=fasta]", {"name": "virus.fasta.gz", "mimeType": "application/gzip", "buffer": content})
        page.click("#lookup-form button")
        expect(page.locator("#found")).to_contain_text(words)
