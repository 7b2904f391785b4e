"""tree.md: a lab finds other leaves without a directory, dials only those that it allows, and sends its summary only to those that its file names.
A leaf that it has left no longer speaks for it, so that a researcher whom it blocks afterwards learns nothing there."""
from checks.harness.nodes import metric
from checks.harness.scene import start, stop
from checks.harness.spectra import PRECURSORS
from checks.harness.verdict import judge, until, within
from checks.probes.kits.tree_kit import add, filled, labs_at, missing

# It shares no peak with the labs' spectrum, so a leaf that has a lab's summary need not ask the lab.
UNLIKE = [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, "mz": [210.1, 310.2, 410.3, 530.4], "intensity": [10, 20, 30, 40]}]


def only_named_leaves_see_the_summary():
    with filled("--labs", 3, "--set", 'lab-0001.allowed_leaves=["region:far"]', "--set", "lab-0002.allowed_leaves=[]") as mesh:
        home = mesh.named("leaf")
        far = add(mesh, "leaf-far", home[0], tier="leaf", region="far")
        until("the labs have saved it", lambda: all("leaf-far" in (mesh.folder / lab["data_dir"] / "tree.json").read_text() for lab in mesh.nodes("lab")))
        stop(mesh, *home)
        if not within(40, lambda: labs_at(far) == 2 and list(missing(mesh)) == ["lab-0002"]) or within(5, lambda: labs_at(far) == 3):
            return f"answers lack {missing(mesh)}, and should lack only the lab that allows no other leaf"
        asked = [metric(lab, "queries_received_total") for lab in mesh.nodes("lab")]
        mesh.search(UNLIKE, min_score=0.9, deadline_ms=10_000)
        was_asked = [metric(lab, "queries_received_total") > before for lab, before in zip(mesh.nodes("lab"), asked, strict=True)]
        if was_asked != [True, False, False]:
            return f"only the first lab should keep its summary from the leaf, and so be asked: {was_asked}"
        for leaf in home:
            start(mesh, leaf)
        if not within(60, lambda: labs_at(far) == metric(far, "labs_down") == 0):
            return "the leaf still speaks for labs that have gone home"

        stop(mesh, *mesh.nodes("directory"), *home)
        return not within(40, lambda: labs_at(far) == 2) and "without a directory, the labs found no other leaf"


judge(only_named_leaves_see_the_summary)
