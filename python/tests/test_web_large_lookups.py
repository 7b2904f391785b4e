"""The page's look-ups of proteins, where one request or one reply cannot hold it all."""

import test_web_runs
from playwright.sync_api import expect
from test_web_help import PLAIN
from test_web_runs import rows_of

page = test_web_runs.page


def table_for(page, protein):
    page.click("#find summary")
    page.fill("#lookup-form [name=typed]", f">P1\n{protein}")
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("#found")).not_to_contain_text("Asking every lab")
    assert "Complete" in page.inner_text("#found")
    with page.expect_download() as table:
        page.locator("#found button", has_text="TSV").click()
    return rows_of(table.value.path())


def test_a_lab_with_too_many_forms_is_asked_alone_for_fewer_sequences(page):
    asked = []

    def overloaded_by_several(request):
        answer = request.fetch().json()
        asked.append(request.request.post_data_json.get("labs"))
        if len(answer["results"]) > 2:
            del answer["coverage"]["covered"]["lab-0000"]
            answer["coverage"]["missing"]["lab-0000"] = "overloaded"
            answer |= {"status": "partial", "results": [result | {"labs": []} for result in answer["results"]]}
        request.fulfill(json=answer)

    page.route("**/v1/peptides", overloaded_by_several)
    rows = table_for(page, f"GDEAQSWGILR{PLAIN}DDEAQSWGILREEEAQSWGILRFFEAQSWGILR")
    assert [(row["sequence"], row["lab"]) for row in rows if row["lab"]] == [(PLAIN, "lab-0000")]
    assert len(asked) > 5 and all(labs == ["lab-0000"] for labs in asked[1:])


def test_a_background_may_be_larger_than_a_request(page, tmp_path):
    filler = f">filler {'x' * 1000}\nWWDDEEFFHH\n" * 34_000
    (tmp_path / "host.fasta").write_text(f">first\nGDEAQSWGILR\n{filler}>last\nGDEAQSWGILRW{PLAIN}\n")
    page.set_input_files("#lookup-form [name=background]", tmp_path / "host.fasta")
    marks = {row["sequence"]: row["background"] for row in table_for(page, f"GDEAQSWGILR{PLAIN}")}
    assert marks == {"GDEAQSWGILR": "first", PLAIN: "last", f"GDEAQSWGILR{PLAIN}": ""}
