"""limits.md says that no single client can stop a lab for the others. A search that takes far more processor time than its options call for is set aside (C7), but
the widest standard options call for 10 ms a query. One query in eight is for a very common peptide here, which keeps each batch just within that. Bursts of four such
batches are over before the leaf sheds them, and the lab is missing from another researcher's answers. The control sends the peptide's own peaks."""
import collections, json, random, threading, time

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.verdict import judge_after_control, until
from checks.probes.kits.index_scenes import LAB

REPLICATES, BURSTS, BURST_EVERY_S = 20_000, 12, 1.5
chance = random.Random(1)
PEAKS = [(mass * 1.0005, chance.uniform(10, 100)) for mass in sorted(chance.sample(range(200, 800), 50))]
OTHERS = [{"precursor_mz": 900 + n, "charge": 2, "mz": [200.1, 300.2 + n], "intensity": [10, 20]} for n in range(200)]
FILLER = {"precursor_mz": 850, "charge": 2, "mz": [1300.1], "intensity": [1]}


def library():
    mgf = lambda peptide, precursor, peaks: f"BEGIN IONS\nPEPMASS={precursor:.4f}\nCHARGE=2+\nSEQ={peptide}\n" + "".join(f"{mz:.3f} {height:.0f}\n" for mz, height in peaks) + "END IONS\n"
    noise = chance.uniform
    common = [mgf("CQMMQNK[Odd]", 850 + noise(-0.002, 0.002), [(mz + noise(-0.002, 0.002), height * noise(0.5, 1.5)) for mz, height in PEAKS]) for _ in range(REPLICATES)]
    return "".join(common + [mgf(f"RAREK[Odd{n}]", one["precursor_mz"], zip(one["mz"], one["intensity"])) for n, one in enumerate(OTHERS)]).encode()


def others_beside(shift):
    with staged("--labs", 1, "--guarded", "--set", "lab.search_threads=2") as mesh:
        until("the library is saved", lambda: mesh.deposit(0, LIBRARY) == 201)

        def outcome():
            status, answer = mesh.search(OTHERS, researcher=1, isotope_errors=[0, 1, 2])
            return status if status != 200 else answer["coverage"]["missing"].get(LAB) or ("covered" if answer["results"][0]["hits"] else "empty")
        until("the lab is searched", lambda: outcome() == "covered")
        query = {"precursor_mz": 850, "charge": 2, "mz": [mz + shift for mz, _ in PEAKS], "intensity": [height for _, height in PEAKS]}
        body = json.dumps({"spectra": ([query] + [FILLER] * 7) * 25, "fragment_da": 0.5, "isotope_errors": [0, 1, 2]}).encode()
        for burst in [*range(BURSTS)] * 4:
            threading.Timer(burst * BURST_EVERY_S, call, (mesh.layout["gateways"][0] + "/v1/search", mesh.token(0), body)).start()
        outcomes, end = collections.Counter(), time.monotonic() + BURSTS * BURST_EVERY_S
        while time.monotonic() < end:
            outcomes[outcome()] += 1
            time.sleep(chance.uniform(0.1, 0.4))
        print("  another researcher's batches:", dict(outcomes))
        if outcomes["covered"] < 0.95 * outcomes.total():
            return "the lab is lost to another researcher"


def control_the_peptides_own_peaks():
    return others_beside(shift=0)


def peaks_at_the_edge_of_the_tolerance():
    return others_beside(shift=0.5)


LIBRARY = library()
judge_after_control(control_the_peptides_own_peaks, peaks_at_the_edge_of_the_tolerance)
