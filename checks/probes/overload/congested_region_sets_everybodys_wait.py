"""LIV-7: a slow lab "costs only its own coverage ... and batches hardly wait for it". The brief: the slowest lab must not set the latency.

One region of eight falls back on a thin line: each of its two regionals has 8 Mbit/s (MBIT), where the load needs about 18. That region
should be shed, as labs on thin links are. So the median batch must not wait for its deadline. With CONTROL=1 the regionals restart with 1,000 Mbit/s."""
import os
import re
import time
from checks.harness.machine import CONTROL
from checks.harness.nodes import configure, health
from checks.harness.random_load import Load, good_share, tally
from checks.harness.scene import end_node, staged
from checks.harness.spectra import noise
from checks.harness.users import await_complete
from checks.harness.verdict import judge, unstaged

REGION, MBIT = 3, 1000.0 if CONTROL else float(os.environ.get("MBIT", 8))


def nobody_waits_for_it():
    with staged("--labs", 24, "--spectra-per-lab", 100000, "--researchers", 1000, "--wan", "global") as mesh:
        for node in mesh.nodes("aggregator"):
            if node["name"].startswith(f"regional-{REGION}"):
                end_node(node)
                configure(node, "mbit_per_s", MBIT)
                mesh.restart(node)
        time.sleep(6)
        await_complete(mesh)
        theirs = [node["name"] for node in mesh.nodes("lab") if node["region"] == REGION]
        loads, began = [Load(mesh, 50, spectra=100, url=url, seconds=60) for url in mesh.layout["gateways"][:3]], time.time()
        time.sleep(20)
        patient = []
        while time.time() < began + 35:
            sent, (status, answer) = time.time(), mesh.search(noise(200), deadline_ms=5000)
            patient.append((round(time.time() - sent, 1), *(set(answer["coverage"]["missing"].values()) if status == 200 else [status])))
        ended = time.time()
        outcomes = [one for load in loads for one in load.stop()]
        whole, others = tally(outcomes, began + 15, ended), tally(outcomes, began + 15, ended, theirs)
        print(f"from 15 s on: {whole}\nthe other regions alone: {others}\nwith the 5 s of `identify`: {patient[:5]}")
        metrics = [health(node, "/metrics")[1] for node in mesh.nodes("aggregator") if node["name"].startswith(f"regional-{REGION}")]
        counts = [re.findall(r"wire_bytes_(\w+)_total (\d+)", text) for text in metrics]
        print("Mbit/s at its regionals:", [{way: round(float(count) * 8e-6 / (ended - began)) for way, count in each} for each in counts])
        if others.get("lacks deadline", 0) > others["all"] / 10:
            unstaged("the machine is too busy")
        if whole["p50_ms"] > 800:
            return f"the median batch waits {whole['p50_ms']} ms of 1,000, and {good_share(whole):.0%} cover the region"
        if good_share(others) < 0.9:
            return f"only {good_share(others):.0%} of the batches get the other regions' labs"


judge(nobody_waits_for_it)
