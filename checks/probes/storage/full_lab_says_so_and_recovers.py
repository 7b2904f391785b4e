"""LIV-6: a lab whose memory is full warns first, refuses by its smallest node, and can still do all that it did: confirm a file, rebuild, withdraw.

Limits come from the setting `memory_mb`, and each node's peak of resident memory is held against its own."""
import json
import re
import shutil
import time

from checks.harness.bulk_spectra import write_mgf
from checks.harness.nodes import config_path, health
from checks.harness.processes import memory_mb
from checks.harness.scene import end_node, staged
from checks.harness.spectra import entry
from checks.harness.users import await_complete
from checks.harness.verdict import judge, until


def restart(mesh, node, megabytes):
    end_node(node)
    text = re.sub(r"^memory_mb = .*\n", "", config_path(node).read_text(), flags=re.M)
    config_path(node).write_text(text.replace("[role.lab]\n", f"[role.lab]\nmemory_mb = {megabytes}\n"))
    mesh.restart(node)


def send(mesh, seed, spectra=10_000):
    return mesh.at_lab(0, "/v1/deposits?name=run.mgf", write_mgf(mesh.folder / "next.mgf", spectra, seed, peaks=50).read_bytes())


def soon(what, test):
    end = time.monotonic() + 60
    while not test():
        assert time.monotonic() < end, f"not within 60 s: {what}"
        time.sleep(0.3)


def smallest_node_decides():
    with staged("--labs", 1, "--lab-replicas", 3) as mesh:
        first, second, small = mesh.nodes("lab")
        restart(mesh, small, 300)
        soon("the small node is well", lambda: health(small) == (200, "ok"))
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        warned_at = None
        for seed in range(60):
            status, body = send(mesh, seed)
            if status != 201:
                break
            warned_at = warned_at or "% full" in health(first)[1] and seed
        print(f"warned after file {warned_at}, and file {seed} got {status} {body}")
        assert status == 503 and "memory" in body["detail"], "no file was refused for want of memory"
        assert warned_at and warned_at < seed - 2, "the warning came too late"
        assert send(mesh, 0)[0] == 200, "a repeated file got no receipt"
        soon("the small node's metric is high", lambda: float(re.search(r"^spectramesh_memory_full_share (\S+)", health(small, "/metrics")[1], re.M)[1]) > 0.7)
        soon("`status` warns", lambda: json.loads(mesh.run("status", "--json").stdout.splitlines()[-1])["labs"][0]["node_warnings"])
        peaks = [memory_mb(small["pid"], "VmHWM")]

        for node in (first, second, small):
            end_node(node)
        shutil.rmtree(small["data_dir"] + "/index")
        mesh.restart(small)
        soon("the small node alone answers after a rebuild", lambda: mesh.ask("PEPTIDEWWK")[0])
        peaks.append(memory_mb(small["pid"], "VmHWM"))
        print("peaks of memory, in MiB:", peaks)
        assert max(peaks) << 20 < 300e6, "the node passed its limit"

        mesh.restart(first)
        mesh.restart(second)
        for number in (2, 3, 4):
            soon("a deposit is withdrawn", lambda number=number: mesh.at_lab(0, f"/v1/deposits/{number}", method="DELETE")[0] == 200)
        soon("withdrawing makes room", lambda: send(mesh, seed)[0] in (200, 201))


def one_file_too_large():
    with staged("--labs", 1) as mesh:
        restart(mesh, node := mesh.nodes("lab")[0], 250)
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        status, body = send(mesh, 0, 300_000)
        print(status, body, "peak:", peak := memory_mb(node["pid"], "VmHWM"))
        assert status == 503 and "memory" in body["detail"] and peak << 20 < 250e6
        soon("a small file is taken, as deposit 2", lambda: (send(mesh, 1)[1] or {}).get("deposit") == 2)


def limit_is_lowered():
    with staged("--labs", 1, "--spectra-per-lab", 600_000) as mesh:
        restart(mesh, node := mesh.nodes("lab")[0], 150)
        soon("the node says that its memory is too small", lambda: "memory is too small" in health(node)[1])
        time.sleep(5)
        soon("it answers from the disk", lambda: "lab-0000" in mesh.ask("PEPTIDEWWK", precursor_da=3)[1]["covered"])
        print(health(node), "peak:", peak := memory_mb(node["pid"], "VmHWM"))
        assert 0 < peak << 20 < 150e6
        restart(mesh, node, 1000)
        await_complete(mesh)


judge(smallest_node_decides, one_file_too_large, limit_is_lowered)
