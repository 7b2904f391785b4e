"""limits.md: what a gateway holds for look-ups counts against their researcher, and an aggregator keeps only so much for a gateway that does not read.

24 labs each hold 12 forms of the same 2,000 sequences, so one look-up brings 20 MB of counts. Two researchers send 16 of those each, while the gateway may
allocate 1 GiB. Then they do so again, and the gateway is paused before the counts come. No node may grow beyond its limit or end, and no reply may be late
while the gateway runs. In the end `spectramesh lookup` must get every form of every lab. With `control` each look-up has 20 sequences."""
import json
import resource
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import paused, until_healthy
from checks.harness.processes import is_gone, memory_mb
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, until
from checks.harness.wire import exchange, message

LABS, FORMS, SEQUENCES, AT_ONCE, DEADLINE_S = 24, 12, 2000, 32, 20
sequences = [peptide_number(number) for number in range(SEQUENCES)]

with staged("--labs", LABS) as mesh:
    gateway, labs, aggregators = mesh.nodes("gateway")[0], mesh.nodes("lab"), mesh.nodes("aggregator")
    file = "".join(mgf(each, SEQ=f"{each}[+0.0{form + 10}][INFO:kind{form}]") for each in sequences for form in range(FORMS)).encode()
    with ThreadPoolExecutor(4) as curators:
        need("all labs take the library", all(curators.map(lambda lab: until("a receipt", lambda: mesh.deposit(lab, file) in (200, 201)), range(LABS))))
    crash(mesh, gateway)
    start(mesh, gateway, before=lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30)))
    until_healthy(gateway)
    time.sleep(8)
    before = {node["name"]: memory_mb(node["pid"], "VmHWM") for node in [gateway, *aggregators]}

    def look_up(nth):
        body = json.dumps({"sequences": sequences[:20 if "control" in sys.argv else None], "deadline_ms": 1000 * DEADLINE_S}).encode()
        outcome = exchange(mesh.layout["gateways"][0], message("POST", "/v1/peptides", mesh.token(nth % 2), body), 60, time.time)
        return outcome["status"], outcome["got"] - outcome["began"]

    with ThreadPoolExecutor(AT_ONCE) as researchers:
        outcomes = list(researchers.map(look_up, range(AT_ONCE)))
        print(dict(Counter(status for status, _ in outcomes)), f"within {max(took for _, took in outcomes):.1f} s")
        if is_gone(gateway["pid"]):
            sys.exit("the gateway has died")
        time.sleep(3)
        under_way = [researchers.submit(look_up, nth) for nth in range(AT_ONCE)]
        time.sleep(0.2)
        with paused(gateway):
            time.sleep(4)
        print("after the pause:", dict(Counter(each.result()[0] for each in under_way)))
    if is_gone(gateway["pid"]):
        sys.exit("the gateway has died")
    growth = {node["name"]: memory_mb(node["pid"], "VmHWM") - before[node["name"]] for node in [gateway, *aggregators]}
    print("growth in MiB:", growth)
    is_swollen = growth.pop(gateway["name"]) > 384 or max(growth.values()) > 200
    time.sleep(5)
    (fasta := mesh.folder / "protein.fasta").write_text("".join(f">p{number}\n{each}\n" for number, each in enumerate(sequences)))
    ended = mesh.run("lookup", "--fasta", fasta, "--require-complete", "--deadline-ms", 1000 * DEADLINE_S, "--json")
    forms = ended.stdout.count("INFO:kind")
    print(f"the command ended with {ended.returncode}, and named {forms} forms", ended.stderr[-300:])
sys.exit(is_swollen or ended.returncode != 0 or forms < FORMS * SEQUENCES or any(not status or took > DEADLINE_S for status, took in outcomes))
