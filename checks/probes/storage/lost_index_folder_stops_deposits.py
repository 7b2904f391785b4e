"""deposits.md says that `index/` is only a copy, that it is rebuilt if it is lost, and that "the node repairs its index by itself". But once the folder
is removed under a running node, as an operator who is short of room may do, every deposit gets 503, while /healthz says 200.
Only the scrub makes the folder again: up to an hour later, and never in a lab that is still empty."""
import shutil, time

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge_after_control
from checks.probes.kits.index_scenes import health, hits, index_of


def deposit_after(damage, *flags, is_empty=False):
    with staged("--labs", 1, *flags) as mesh:
        assert is_empty or mesh.deposit(0, entry("PEPTIDEWWK")) == 201
        damage(index_of(mesh))
        end = time.monotonic() + 25
        while (reply := mesh.at_lab(0, "/v1/deposits?name=run.mgf", entry("LVNELTEFAK")))[0] not in (200, 201):
            if time.monotonic() > end:
                return f"after 25 s a deposit still gets {reply[0]} ({reply[1]['detail'][:60]}...), and /healthz gives {health(mesh)[0]}"
            time.sleep(1)
        assert hits(mesh, "LVNELTEFAK", reply[1]["deposit"])[0]


def control_only_its_files_are_removed():
    return deposit_after(lambda index: [path.unlink() for path in index.iterdir()])


def the_folder_is_removed():
    return deposit_after(shutil.rmtree)


def an_empty_lab_even_after_scrubs():
    return deposit_after(shutil.rmtree, "--set", "lab.scrub_every_s=1", is_empty=True)


judge_after_control(control_only_its_files_are_removed, the_folder_is_removed, an_empty_lab_even_after_scrubs)
