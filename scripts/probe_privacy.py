#!/usr/bin/env python3
"""How many standard searches does it take to rebuild the peaks of one entry of a guarded lab?

    spectramesh up --dir MESH --labs 2 --lab-sizes 900000,30000 --guarded
    scripts/probe_privacy.py MESH LIBRARY.mgf.gz...      # a few minutes; needs numpy

It deposits the libraries at the first lab, and then attacks with a researcher's token alone. It uses
only what a guarded lab accepts. docs/reference/privacy.md has the results.

A score is a sum of products of whole weights, and its six digits give that sum almost exactly. If
`matched_peaks` is 1 or 2, few places and weights fit the sum, so a query reads about one peak. The
hit's peptide says where peaks are likely: that is learnt from a half of the libraries that is not
attacked. It works only while the entry stays among the hits, which `as_of` and `after` see to.

Sightings have a score of two digits, and none below 0.5. So that attack starts from the spectrum that
the peptide predicts, and fits the weights of the likeliest places to all its scores.

With --unidentified the libraries are deposited without their peptides, and only sightings reach them.
The attacker then has to guess the peptide, and is also tried with shuffled ones.
"""
import argparse
import collections
import contextlib
import gzip
import itertools
import json
import pathlib
import re
import time
import urllib.request

import numpy as np

PEAKS, FULL, FAINTEST = 50, 255, 26
CELL = 0.041  # what one query peak covers at 0.02 Da
EMPTY_MZ = 3999.0  # a query's strongest peak goes here, where it matches nothing
WEIGHTS = np.arange(FAINTEST, FULL + 1)
PROTON, WATER, AMMONIA, CO, ISOTOPE = 1.007276, 18.010565, 17.026549, 27.994915, 1.003355
MASSES = {
    "G": 57.02146, "A": 71.03711, "S": 87.03203, "P": 97.05276, "V": 99.06841, "T": 101.04768, "C": 103.00919,
    "L": 113.08406, "I": 113.08406, "N": 114.04293, "D": 115.02694, "Q": 128.05858, "K": 128.09496, "E": 129.04259,
    "M": 131.04049, "H": 137.05891, "F": 147.06841, "R": 156.10111, "Y": 163.06333, "W": 186.07931,
    "Carbamidomethyl": 57.02146, "Oxidation": 15.99491, "Deamidated": 0.98402,
}  # fmt: skip
Entry = collections.namedtuple("Entry", "deposit index peptide precursor charge mz weights")


def post(url, token, body, method="POST"):
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"}, method=method)
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def read_library(path, deposit):
    """Yields each entry with the peaks that are scored, strongest first, and their weights over their norm."""
    for index, block in enumerate(gzip.open(path, "rt").read().split("BEGIN IONS")[1:]):
        fields = dict(re.findall(r"^([A-Z]+)=(\S+)", block, re.M))
        mz, intensity = np.array(re.findall(r"^(\d\S*)\s+(\S+)", block, re.M), float).T
        precursor, charge = float(fields["PEPMASS"]), int(float(fields["CHARGE"].strip("+")))
        intensity[(mz < 150) | (abs(mz - precursor) <= 1.5)] = 0
        top = np.argsort(-intensity, kind="stable")[:PEAKS]
        top = top[intensity[top] * 100 >= intensity.max()]
        weights = np.sqrt(intensity[top] / intensity[top].sum())
        yield Entry(deposit, index, fields["SEQ"], precursor, charge, mz[top], weights)


def fragments(peptide, charge):
    """Yields (kind, m/z) for the ions that the peptide may give, the likeliest kinds first."""
    residues = [MASSES[one] + MASSES.get(name, 0) for one, name in re.findall(r"([A-Z])(?:\[([^]]*)\])?", peptide)]
    prefixes, length = np.cumsum([0, *residues]), len(residues)
    series = {"y": prefixes[-1] - prefixes[::-1] + WATER + PROTON, "b": prefixes + PROTON}
    for shift in (0, ISOTOPE, -WATER, -AMMONIA, -CO):
        for z in (1, 2):
            for name, ions in series.items():
                for n in range(1, length + 1):
                    place = "whole" if n == length else n if n < 4 else f"{4 * n // length}/4"
                    yield (name, shift, z, place, charge > 2), (ions[n] + shift + (z - 1) * PROTON) / z
    for size in range(1, 7):
        for shift in (0, -CO, -WATER, -AMMONIA):
            for start in range(1, length - size):
                yield ("internal", shift, size), prefixes[start + size] - prefixes[start] + PROTON + shift


def cells_of(entry):
    """The places for query peaks, each with its kind. Uses only what a hit shows."""
    mz = np.round(np.arange(150.02, min(2000, entry.precursor * entry.charge), CELL), 3)
    defects = np.round(((mz / 1.0005 + 0.5) % 1 - 0.5) / CELL)
    kinds = [("other", defect, band) for defect, band in zip(defects, mz // 150)]
    for kind, ion in reversed(list(fragments(entry.peptide, entry.charge))):
        # An ion near the edge of a cell may be measured in the next one.
        cells = {round((ion * (1 + error) - 150.02) / CELL) for error in (-1e-5, 1e-5)}
        for cell in cells:
            if 0 <= cell < len(kinds):
                kinds[cell] = (*kind, len(cells))
    return [(kind, place) for kind, place in zip(kinds, mz) if abs(place - entry.precursor) > 1.53]


def weights_at(entry, mz):
    weights = np.zeros(len(mz))
    for peak, weight in zip(entry.mz[::-1], entry.weights[::-1]):
        weights[abs(mz - peak) <= 0.0205] = weight
    return weights


def learn(entries):
    """For each kind of cell: how often it holds a peak, and that peak's mean weight and variance."""
    seen = collections.defaultdict(list)
    for entry in entries:
        kinds, mz = zip(*cells_of(entry))
        for kind, weight in zip(kinds, weights_at(entry, np.array(mz))):
            seen[kind].append(weight)
    prior = collections.defaultdict(lambda: (0.01, 0.08, 0.002))
    for kind, weights in seen.items():
        peaks = [0.05, 0.12, *filter(None, weights)]
        prior[kind] = (len(peaks) - 1.9) / (len(weights) + 1), np.mean(peaks), 1.5 * np.var(peaks)
    return prior


class Attack:
    """Its steps are generators, which yield a query as {cell: weight} and are sent (score, matched peaks)."""

    def __init__(self, entry, prior, random):
        cells = sorted(cells_of(entry), key=lambda cell: -prior[cell[0]][0] * prior[cell[0]][1] ** 2)
        self.entry, self.random, self.mz = entry, random, np.array([mz for _, mz in cells])
        self.chance, self.mean, self.variance = np.array([prior[kind] for kind, _ in cells]).T
        self.found, self.norm, self.norm_error, self.fragment_da = {}, None, None, 0.02
        self.steps = self.run()
        self.query = next(self.steps)

    def run(self):
        cells = iter(range(len(self.mz)))
        yield from self.find_norm(cells)
        for group in self.groups(cells):
            yield from self.read(group)

    def groups(self, cells):
        """Cuts the cells into runs that should hold a peak or two."""
        group = []
        for cell in cells:
            group.append(cell)
            if len(group) == PEAKS - 1 or self.chance[group].sum() > 1.3:
                yield group
                group = []

    def read(self, cells):
        query = self.random_query(cells)
        yield from self.resolve(query, *(yield from self.measure(query)))

    def find_norm(self, cells):
        """Reads four peaks one by one. The entry's norm is the least that makes their weights whole."""
        while len(self.found) < 4:
            # Once the cells have run out, this attack has failed, and repeats a query to the end.
            cell = next(cells, 0)
            score, _ = yield {cell: FULL}
            self.found.update({cell: score * 2**0.5} if score else {})
        scores = np.array(list(self.found.values()))
        weights = WEIGHTS[:, None] * scores / scores.max()
        misfit = abs(weights - weights.round()).max(axis=1) + (weights.min(axis=1) < FAINTEST - 0.5)
        self.norm = WEIGHTS[(misfit < 0.004).argmax()] / scores.max()
        self.norm_error = 7.1e-7 / scores.max()

    def random_query(self, cells):
        return dict(zip(cells, self.random.choice(WEIGHTS, len(cells), replace=False)))

    def measure(self, query):
        """The sum of the products of weights, how far off it may be, and how many peaks are in it."""
        score, count = yield query
        scale = self.norm * np.linalg.norm([FULL, *query.values()])
        return score * scale, scale * (5e-7 + score * self.norm_error), count

    def resolve(self, query, total, error, count):
        """Finds the peaks behind one measurement. More than two are first split between halves."""
        if count > 2 and len(query) > 2:
            first, second = (dict(list(query.items())[start::2]) for start in (0, 1))
            part, part_error, part_count = yield from self.measure(first)
            yield from self.resolve(first, part, part_error, part_count)
            yield from self.resolve(second, total - part, error + part_error, count - part_count)
        elif count in (1, 2):
            cells, weights = self.explanations(query, total, error, count)
            while len(cells):
                odds = self.odds(cells, weights)
                if odds.max() >= 0.7 * odds.sum():
                    self.found.update(zip(cells[odds.argmax()], weights[odds.argmax()] / self.norm))
                    return
                query = self.random_query(np.unique(cells))
                total, error, _ = yield from self.measure(query)
                fits = abs((np.vectorize(query.get)(cells) * weights).sum(axis=1) - total) <= error
                cells, weights = cells[fits], weights[fits]

    @staticmethod
    def explanations(query, total, error, count):
        """Every choice of `count` cells and of their whole weights that gives the total."""
        choices = list(itertools.combinations(query, count))
        cells = np.array(choices, int).reshape(-1, count).repeat(len(WEIGHTS) ** (count - 1), axis=0)
        factors = np.array([[query[cell] for cell in choice] for choice in choices]).reshape(-1, count)
        factors = factors.repeat(len(WEIGHTS) ** (count - 1), axis=0)
        weights = np.zeros(cells.shape)
        if count == 2:
            weights[:, 1] = np.tile(WEIGHTS, len(choices))
        weights[:, 0] = np.clip(((total - (factors * weights).sum(axis=1)) / factors[:, 0]).round(), FAINTEST, FULL)
        fits = abs((factors * weights).sum(axis=1) - total) <= error
        return cells[fits], weights[fits]

    def odds(self, cells, weights):
        variance = self.variance[cells]
        density = np.exp(-((weights / self.norm - self.mean[cells]) ** 2) / variance / 2) / variance**0.5
        return (self.chance[cells] * (density + 0.01)).prod(axis=1)

    def spectrum(self):
        mz, weights = [EMPTY_MZ, *self.mz[list(self.query)]], [FULL, *self.query.values()]
        intensity = [int(weight) ** 2 for weight in weights]
        return {"precursor_mz": self.entry.precursor, "charge": self.entry.charge, "mz": mz, "intensity": intensity}

    def hear(self, hits):
        own = (hit for hit in hits if (hit["deposit"], hit["index"]) == (self.entry.deposit, self.entry.index))
        hit = next(own, {"score": 0, "matched_peaks": 0})
        # An attack that has looked at every cell goes on repeating its last query.
        with contextlib.suppress(StopIteration):
            self.query = self.steps.send((hit["score"], hit["matched_peaks"]))

    def cosine(self):
        """Of the peaks found against the truth, which the attack itself never reads."""
        weights = np.array(list(self.found.values()))
        truth = weights_at(self.entry, self.mz[list(self.found)])
        return weights @ truth / np.linalg.norm(weights) if self.found else 0.0


class CoarseAttack(Attack):
    """Looks for the peaks that the peptide does not predict at 0.5 Da, which covers 25 times as much."""

    def run(self):
        fine = len(self.mz)
        likely = int((self.chance > 0.06).sum())
        cells = iter(range(likely))
        yield from self.find_norm(cells)
        for group in self.groups(cells):
            yield from self.read(group)

        nominal = np.round(self.mz / 1.001)
        spans = collections.defaultdict(list)
        for cell in range(likely, fine):
            spans[nominal[cell]].append(cell)
        # A peak that is known already would hide any weaker one within 0.5 Da.
        crowded = {nominal[cell] for cell in self.found}
        masses = sorted(spans.keys() - crowded, key=lambda mass: -self.chance[spans[mass]].sum())
        self.mz = np.append(self.mz, np.round(np.array(masses) * 1.001, 3))
        self.chance = np.append(self.chance, [self.chance[spans[mass]].sum() for mass in masses])
        self.mean = np.append(self.mean, [0.08] * len(masses))
        self.variance = np.append(self.variance, [0.002] * len(masses))
        unplaced = []
        for group in self.groups(cell for cell in range(fine, len(self.mz)) if self.mz[cell] > 150):
            self.fragment_da = 0.5
            yield from self.read(group)
            for cell in self.found.keys() & group:
                span = spans[masses[cell - fine]][:24]
                self.mean[span], self.variance[span] = self.found.pop(cell), 1e-8
                unplaced.append(span)
            self.fragment_da = 0.02
            while len(unplaced) >= 2:
                yield from self.read(unplaced.pop() + unplaced.pop())
        rest = [cell for mass in crowded for cell in spans[mass]] + sum(unplaced, [])
        for group in self.groups(sorted(rest)):
            yield from self.read(group)


class WideAttack(Attack):
    """Looks for the peaks that the peptide does not predict at 0.05 Da, which covers two cells and a half."""

    def run(self):
        fine = len(self.mz)
        likely = int((self.chance > 0.06).sum())
        cells = iter(range(likely))
        yield from self.find_norm(cells)
        for group in self.groups(cells):
            yield from self.read(group)

        spans, places = collections.defaultdict(list), np.round((self.mz - 150.02) / (2 * CELL) - 0.25)
        crowded = {places[cell] for cell in self.found}
        for cell in range(likely, fine):
            spans[places[cell]].append(cell)
        pairs = sorted((span for place, span in spans.items() if place not in crowded), key=lambda span: -self.chance[span].sum())
        self.mz = np.append(self.mz, [round(self.mz[span].mean(), 3) for span in pairs])
        self.chance = np.append(self.chance, [self.chance[span].sum() for span in pairs])
        self.mean = np.append(self.mean, [0.08] * len(pairs))
        self.variance = np.append(self.variance, [0.002] * len(pairs))
        unplaced = []
        for group in self.groups(range(fine, len(self.mz))):
            self.fragment_da = 0.05
            yield from self.read(group)
            for cell in self.found.keys() & group:
                span = pairs[cell - fine]
                self.mean[span], self.variance[span] = self.found.pop(cell), 1e-8
                unplaced.append(span)
            self.fragment_da = 0.02
            while len(unplaced) >= 2:
                yield from self.read(unplaced.pop() + unplaced.pop())


class SightingsAttack(Attack):
    """Each score measures a weighted sum of the entry's weights, and a Kalman filter keeps what all of them say."""

    CELLS, ANCHORS, LOWEST_SCORE, STEP = 600, 20, 0.5, 0.01

    def run(self):
        chance, mean = self.chance[: self.CELLS], self.mean[: self.CELLS]
        estimate = chance * mean
        doubt = np.diag(chance * (self.variance[: self.CELLS] + mean**2) - estimate**2)
        boldness = 0.0  # The weight of the peaks that are tried, beside the strongest of those that keep the score up.
        while True:
            anchors = np.argsort(-estimate)[: self.ANCHORS if boldness else PEAKS]
            odds = np.diag(doubt).clip(1e-12) * self.random.random(len(estimate)) ** 2
            odds[anchors] = 0
            weights = np.zeros(len(estimate))
            weights[np.argsort(-odds)[: PEAKS - len(anchors)]] = boldness * FULL
            weights[anchors] = FULL * estimate[anchors] / estimate.max() * self.random.uniform(1 - boldness, 1, len(anchors))
            weights = np.where(weights > 0, (weights * FULL / weights.max()).round().clip(FAINTEST), 0)
            score = yield {cell: weights[cell] for cell in np.flatnonzero(weights)}
            if score:
                query = weights / np.linalg.norm(weights)
                shared = doubt @ query
                gain = shared / (query @ shared + self.STEP**2 / 8)
                estimate, doubt = estimate + gain * (score + self.STEP / 2 - query @ estimate), doubt - np.outer(gain, shared)
                self.found = {cell: estimate[cell] for cell in np.argsort(-estimate)[:PEAKS] if estimate[cell] > 0}
            boldness = min(0.6, boldness + 0.1) if score > self.LOWEST_SCORE + 0.05 else max(0.1, boldness - 0.1)

    def spectrum(self):
        intensity = [int(weight) ** 2 for weight in self.query.values()]
        return {"precursor_mz": self.entry.precursor, "charge": self.entry.charge, "mz": self.mz[list(self.query)].tolist(), "intensity": intensity}

    def hear(self, rows):
        own = (row for row in rows if row["best"] == {"deposit": self.entry.deposit, "index": self.entry.index})
        self.query = self.steps.send(next(own, {"score": 0})["score"])


def guess_peptides(ask, targets: list[Entry], prior, random: np.random.Generator) -> dict[str, float]:
    """The share of the entries that one predicted spectrum sights, for the right peptide and for two wrong ones of its mass."""

    def rearranged(entry: Entry, change) -> Entry:
        *residues, last = re.findall(r"[A-Z](?:\[[^]]*\])?", entry.peptide)
        return entry._replace(peptide="".join([*change(residues), last]))

    def swap(residues: list[str]) -> list[str]:
        at = min(range(len(residues) - 1), key=lambda at: (residues[at] == residues[at + 1], abs(at - len(residues) // 2)))
        return [*residues[:at], residues[at + 1], residues[at], *residues[at + 2 :]]

    shares = {}
    for guess, change in {"right": list, "two neighbours swapped": swap, "reversed": reversed}.items():
        spectra = [SightingsAttack(rearranged(entry, change), prior, random).spectrum() for entry in targets]
        for least in (0.5, 0.7):
            shares[f"{guess}, at {least}"] = float(np.mean([bool(rows) for rows in ask(spectra, {"min_score": least})]))
    return shares


def guess_blindly(ask, targets: list[Entry], prior, random: np.random.Generator, tries: int) -> float:
    """The share of the entries that any of so many shuffled peptides sights. The attacker knows the residues, which is more than the precursor."""
    is_sighted = np.zeros(len(targets), bool)
    for _ in range(tries):
        guesses = []
        for entry in targets:
            *residues, last = re.findall(r"[A-Z](?:\[[^]]*\])?", entry.peptide)
            guesses.append(SightingsAttack(entry._replace(peptide="".join([*random.permutation(residues), last])), prior, random).spectrum())
        found = ask(guesses, {"min_score": SightingsAttack.LOWEST_SCORE})
        is_sighted |= [any(row["best"] == {"deposit": entry.deposit, "index": entry.index} for row in rows) for entry, rows in zip(targets, found)]
    return float(is_sighted.mean())


def rebuild(search, attacks, options_for, most_queries):
    """Returns each attack's cosine after each number of queries, from none."""
    cosines = [[0.0] * len(attacks)]
    for _ in range(most_queries):
        batches = collections.defaultdict(list)
        for attack in attacks:
            batches[attack.entry.deposit, attack.fragment_da].append(attack)
        for (deposit, fragment_da), batch in batches.items():
            options = {"fragment_da": fragment_da, **options_for(deposit)}
            for attack, hits in zip(batch, search([attack.spectrum() for attack in batch], options)):
                attack.hear(hits)
        cosines.append([attack.cosine() for attack in attacks])
    return np.array(cosines).T


def summarise(cosines):
    """For each cosine, the share of entries that reached it, and what the cheapest tenth, half and so on cost."""
    summary = {}
    for goal in (0.95, 0.99):
        costs = np.sort([row.argmax() for row in cosines >= goal if row.any()]).tolist()
        places = {f"{share:.0%}": int(share * len(cosines)) for share in (0.1, 0.5, 0.8)}
        queries = {share: costs[place] for share, place in places.items() if place < len(costs)}
        summary[f"cosine_{goal}"] = {"share": len(costs) / len(cosines), "queries": queries}
    return summary


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mesh", type=pathlib.Path)
    parser.add_argument("libraries", type=pathlib.Path, nargs="+")
    parser.add_argument("--targets", type=int, default=100, help="how many entries to rebuild")
    parser.add_argument("--queries", type=int, default=300, help="the most queries for one entry")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", help="one of the ways, as it is printed")
    parser.add_argument("--unidentified", action="store_true", help="deposit the libraries without their peptides")
    arguments = parser.parse_args()
    mesh, random = json.loads((arguments.mesh / "mesh.json").read_text()), np.random.default_rng(arguments.seed)
    lab, entries = mesh["labs"][0], []
    if arguments.unidentified:
        arguments.only = "sightings"
        post(f"{lab['deposit_url']}/v1/policy", lab["token"], b'{"sightings": "everyone"}', "PATCH")
    for path in arguments.libraries:
        body = re.sub(rb"(?m)^SEQ=.*\n", b"", gzip.decompress(path.read_bytes())) if arguments.unidentified else path.read_bytes()
        receipt = post(f"{lab['deposit_url']}/v1/deposits?skip_invalid=true" + "&unidentified=keep" * arguments.unidentified, lab["token"], body)
        entries += read_library(path, receipt["deposit"])
    time.sleep(10)

    def search(spectra, options, endpoint="search"):
        body = json.dumps({"spectra": spectra, "deadline_ms": 60_000, **options}).encode()
        answer = post(f"{mesh['gateways'][0]}/v1/{endpoint}", mesh["researchers"][0]["token"], body)
        assert lab["name"] in answer["coverage"]["covered"], answer["coverage"]
        return [result["hits" if endpoint == "search" else "sightings"] for result in answer["results"]]

    def sightings(spectra, options):
        return search(spectra, {"labs": [lab["name"]], **options}, "sightings")

    # A search shows one entry of each peptide, so entries with replicates would need more care.
    replicates = collections.Counter(entry.peptide for entry in entries)
    single = [entry for entry in entries if replicates[entry.peptide] == 1]
    single = [single[place] for place in random.permutation(len(single))]
    targets, prior = single[: arguments.targets], learn(single[len(single) // 2 :])
    name = lab["name"]

    def one_deposit(deposit):
        return {"as_of": {name: deposit}, "after": {name: deposit - 1}}

    ways = {
        "as_of, after and fragment_da 0.5": (CoarseAttack, one_deposit),
        "as_of and after": (Attack, one_deposit),
        "labs and fragment_da 0.5": (CoarseAttack, lambda deposit: {"labs": [name]}),
        "fragment_da 0.5": (CoarseAttack, lambda deposit: {}),
        "precursor_ppm 5 and fragment_da 0.5": (CoarseAttack, lambda deposit: {"precursor_ppm": 5}),
        "as_of, after and fragment_da 0.05": (WideAttack, one_deposit),
        "sightings": (SightingsAttack, lambda deposit: {"min_score": SightingsAttack.LOWEST_SCORE}),
    }
    for way, (attack, options_for) in ways.items():
        if arguments.only not in (None, way):
            continue
        attacks = [attack(entry, prior, random) for entry in targets]
        cosines = rebuild(sightings if attack is SightingsAttack else search, attacks, options_for, arguments.queries)
        print(json.dumps({"options": way, **summarise(cosines), "median_cosine": np.median(cosines[:, -1])}), flush=True)
        if attack is SightingsAttack:
            print(json.dumps({"sighted by a guess": guess_peptides(sightings, targets, prior, random)}), flush=True)
    if arguments.unidentified:
        hits = search([SightingsAttack(entry, prior, random).spectrum() for entry in targets], {})
        own = {entry.deposit for entry in entries}
        shown = sum(hit["lab"] == name and hit["deposit"] in own for row in hits for hit in row)
        print(json.dumps({"hits of a search": shown, "sighted by any of 30 shuffled peptides": guess_blindly(sightings, targets, prior, random, 30)}))


if __name__ == "__main__":
    main()
