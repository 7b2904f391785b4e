"""privacy.md: tokens and results are their owner's. A result behind a link must be replaced where it lies, and keep its mode. Root's tokens must not go to
whoever has made an empty file of their name. `identify` must replace all its files on a share that cannot sync a folder, and `lab watch` must start there."""
import os
import subprocess

from checks.harness.machine import compile_shim
from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.users import start_watch
from checks.harness.verdict import judge, need

STRANGER = 65534


def results_behind_a_link():
    for words, name in ((("search", "-o"), "kept.tsv"), (("follow", "--once", "--state"), "kept.json")):
        target, link = mesh.folder / name, mesh.folder / f"link-{name}"
        need("a first result", mesh.run(*words, target, spectra).returncode == 0)
        target.chmod(0o600)
        link.symlink_to(target)
        before = target.stat().st_ino, target.stat().st_mtime_ns
        done = mesh.run(*words, link, spectra)
        is_new = before != (target.stat().st_ino, target.stat().st_mtime_ns)
        if done.returncode or not is_new or link.stat().st_mode & 0o077:
            return f"{words[0]} exited with {done.returncode}, the mode is {link.stat().st_mode & 0o777:o}, and the target is {'new' if is_new else 'old'}"


def tokens_in_a_strangers_file():
    sheet, tokens = mesh.folder / "people.csv", mesh.folder / "tokens.csv"
    sheet.write_text("name\nada\n")
    tokens.touch()
    if os.geteuid() == 0:
        os.chown(tokens, STRANGER, STRANGER)
    need("the tokens", mesh.run("admin", "add-researchers", sheet, "--tokens", tokens).returncode in (0, 3) and "ada" in tokens.read_text())
    return tokens.stat().st_uid != os.geteuid() and "the stranger owns the tokens"


def share_that_cannot_sync_a_folder():
    on_share = os.environ | {"LD_PRELOAD": str(compile_shim(mesh.folder, "unsyncable_folders"))}
    results, watched = mesh.folder / "results", mesh.folder / "watched"
    identify = ("identify", spectra, "-o", results, "--mesh", mesh.folder)
    need("a first result", run(*identify).returncode == 0)
    before = {path: path.stat().st_mtime_ns for path in results.iterdir()}
    done = run(*identify, env=on_share)
    if old := [path.name for path, time in before.items() if path.stat().st_mtime_ns == time]:
        return f"identify exited with {done.returncode}, and left {old}"
    watched.mkdir()
    try:
        return f"lab watch exited with {start_watch(mesh, watched, mesh.folder / 'watch.log', env=on_share).wait(5)}"
    except subprocess.TimeoutExpired:
        return None


with staged("--labs", 1, "--spectra-per-lab", 2000) as mesh:
    spectra = mesh.folder / "example.mgf"
    judge(results_behind_a_link, tokens_in_a_strangers_file, share_that_cannot_sync_a_folder)
