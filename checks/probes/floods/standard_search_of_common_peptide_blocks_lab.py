"""limits.md says that no single client can stop a lab for the others. But a search's cost is judged by its options alone, and a standard query whose peaks lie 0.5 beside
those of a peptide with many replicates defeats the sheets' bounds, and costs about 1 us for each replicate. One such batch every 3 s, from an untrusted researcher, holds the
ordinary threads of a guarded lab, and the lab is missing from another researcher's default searches. The control sends the peptide's own peaks."""
import collections, json, random, threading, time

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.verdict import judge_after_control, until
from checks.probes.kits.index_scenes import LAB

REPLICATES, SECONDS = 60_000, 15
chance = random.Random(1)
PEAKS = [(mass * 1.0005, chance.uniform(10, 100)) for mass in sorted(chance.sample(range(200, 800), 50))]
OTHERS = [{"precursor_mz": 900 + n, "charge": 2, "mz": [200.1, 300.2 + n], "intensity": [10, 20]} for n in range(200)]


def mgf(peptide, precursor, peaks):
    return f"BEGIN IONS\nPEPMASS={precursor:.4f}\nCHARGE=2+\nSEQ={peptide}\n" + "".join(f"{mz:.3f} {height:.0f}\n" for mz, height in peaks) + "END IONS\n"


def library():
    """One common peptide, measured often and to 0.002 m/z, and 200 rare ones."""
    noise = chance.uniform
    measured = lambda: [(mz + noise(-0.002, 0.002), height * noise(0.5, 1.5)) for mz, height in PEAKS]
    common = "".join(mgf("CQMMQNK[Odd]", 850 + noise(-0.002, 0.002), measured()) for _ in range(REPLICATES))
    return (common + "".join(mgf(f"RAREK[Odd{n}]", one["precursor_mz"], zip(one["mz"], one["intensity"])) for n, one in enumerate(OTHERS))).encode()


def others_beside(shift):
    with staged("--labs", 1, "--guarded", "--set", "lab.search_threads=2") as mesh:
        until("the library is saved", lambda: mesh.deposit(0, LIBRARY) == 201)

        def outcome(**options):
            status, answer = mesh.search(OTHERS, researcher=1, **options)
            return status if status != 200 else answer["coverage"]["missing"].get(LAB) or ("covered" if answer["results"][0]["hits"] else "empty")
        until("the lab is searched", lambda: outcome() == "covered")
        query = {"precursor_mz": 850, "charge": 2, "mz": [mz + shift for mz, _ in PEAKS], "intensity": [height for _, height in PEAKS]}
        body = json.dumps({"spectra": [query] * 200, "fragment_da": 0.5, "deadline_ms": 60000}).encode()
        for second in range(0, SECONDS + 2, 3):
            timer = threading.Timer(second, call, (mesh.layout["gateways"][0] + "/v1/search", mesh.token(0), body), {"timeout": 60})
            timer.daemon = True
            timer.start()
        time.sleep(2)
        outcomes, end = {"default": collections.Counter(), "as identify asks": collections.Counter()}, time.monotonic() + SECONDS
        while time.monotonic() < end:
            outcomes["default"][outcome()] += 1
            outcomes["as identify asks"][outcome(isotope_errors=[0, 1, 2])] += 1
            time.sleep(0.4)
        report = {name: dict(counts) for name, counts in outcomes.items()}
        print("  another researcher's batches:", report)
        if any(counts["covered"] < 0.8 * counts.total() for counts in outcomes.values()):
            return "the lab is lost to another researcher"


def control_the_peptides_own_peaks():
    return others_beside(shift=0)


def peaks_at_the_edge_of_the_tolerance():
    return others_beside(shift=0.5)


LIBRARY = library()
judge_after_control(control_the_peptides_own_peaks, peaks_at_the_edge_of_the_tolerance)
