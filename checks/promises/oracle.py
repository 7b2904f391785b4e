"""The contract's score, and a search that scores every candidate."""
from collections import Counter, defaultdict
from functools import lru_cache

import numpy as np

from . import data


def rounded(x):
    return np.floor(x + 0.5).astype(np.int64)


def prepare(keys, mzs, heights):
    """Rows of positions and weights. Dropped peaks have weight 0. No spectrum here has over 50 peaks."""
    mz, height = mzs / 10000, heights.astype(np.float32).astype(float)
    height = np.where((height > 0) & (mz >= 150) & (mz <= 4000) & (np.abs(mz - keys[:, None] / 100000) > 1.5), height, 0)
    base = height.max(axis=1, keepdims=True)
    weight = np.where((height > 0) & (height * 100 >= base), rounded(255 * np.sqrt(height / np.maximum(base, 1e-9))), 0)
    position = rounded(mz * 1000)
    order = np.lexsort((weight, position), axis=1)
    return np.take_along_axis(position, order, 1), np.take_along_axis(weight, order, 1)


def spread(starts, counts):
    """For each number in these ranges: which range it is in, and the number."""
    which = np.repeat(np.arange(len(counts)), counts)
    return which, starts[which] + np.arange(len(which)) - (np.cumsum(counts) - counts)[which]


def score(position, weight, options, positions, weights):
    """(millionths, matched peaks) of one query against rows of prepared spectra."""
    position, weight, rows, width = position[weight > 0], weight[weight > 0], len(positions), positions.shape[1]
    reach = rounded(position * options["fragment_ppm"] / 1e6) if "fragment_ppm" in options else rounded(np.float64(options.get("fragment_da", 0.02) * 1000))
    lowest = np.searchsorted(position + reach, positions)  # The query's peaks that reach a library's peak lie side by side.
    peak, ours = spread(lowest.ravel(), ((np.searchsorted(position - reach, positions, "right") - lowest) * (weights > 0)).ravel())
    row, theirs = np.divmod(peak, width)
    product = weight[ours] * weights[row, theirs]
    order = np.argsort(((row << 16) - product) * 4096 + ours * 64 + theirs, kind="stable")
    row, product, ours, theirs = row[order], product[order], (row * 64 + ours)[order], (row * width + theirs)[order]
    dot, matched = np.zeros(rows), np.zeros(rows, np.int64)
    while len(row):  # The greedy order takes every pair that comes first for both of its peaks.
        first = np.zeros((2, len(row)), bool)
        first[0, np.unique(ours, return_index=True)[1]] = first[1, np.unique(theirs, return_index=True)[1]] = True
        taken = first.all(axis=0)
        dot += np.bincount(row[taken], product[taken], rows)
        matched += np.bincount(row[taken], minlength=rows)
        free = ~(np.isin(ours, ours[taken]) | np.isin(theirs, theirs[taken]))
        row, product, ours, theirs = row[free], product[free], ours[free], theirs[free]
    norms = float((weight ** 2).sum()) * (weights ** 2).sum(axis=1).astype(float)
    return rounded(dot / np.sqrt(np.maximum(norms, 1)) * 1e6), matched


class Oracle:
    def __init__(self, names):
        """`names` maps (lab, number) to the deposit's name. Deposits get places in the order that settles ties."""
        self.deposits = sorted(names)
        self.place = {deposit: place for place, deposit in enumerate(self.deposits)}
        self.labs = sorted({lab for lab, _ in names})
        self.lab_of = np.array([self.labs.index(lab) for lab, _ in self.deposits])
        self.number_of = np.array([number for _, number in self.deposits])
        pool, markers = data.pool(), [data.marker(names[deposit]) for deposit in self.deposits]
        padded = lambda column: np.array([marker[column] + [0] * (pool.mz.shape[1] - 6) for marker in markers])
        unnamed, self.first_unnamed = np.arange(data.UNNAMED_POOL), data.POOL + len(markers)
        self.key = np.concatenate([pool.key, [marker[0] for marker in markers], pool.key[unnamed]])
        self.charge = np.concatenate([pool.charge, [2] * len(markers), pool.charge[unnamed] * (unnamed % 4 > 0)])
        self.peptide = [data.peptide(number) for number in pool.peptide.tolist()] + [marker[1] for marker in markers] + [None] * len(unnamed)
        self.positions, self.weights = prepare(self.key, np.vstack([pool.mz, padded(2), pool.mz[unnamed]]), np.vstack([pool.height, padded(3), pool.height[unnamed]]))
        self.by_key = np.argsort(self.key)
        self.sorted_keys = self.key[self.by_key]
        self.rows_of = defaultdict(list)
        for row, peptide in enumerate(self.peptide):
            self.rows_of[peptide].append(row)
        files = [np.concatenate([[data.POOL + place], data.entries(names[deposit]), self.first_unnamed + data.unidentified(names[deposit])]) for place, deposit in enumerate(self.deposits)]
        row, index = np.concatenate(files), np.concatenate([np.arange(len(file)) for file in files])
        place = np.repeat(np.arange(len(files)), [len(file) for file in files])
        order = np.argsort(row, kind="stable")[(row < 0).sum():]
        self.copy_place, self.copy_index = place[order].astype(np.int32), index[order].astype(np.int32)
        self.copies_from = np.searchsorted(row[order], np.arange(len(self.key) + 1))
        self.charges, self.keys = self.charge.tolist(), self.key.tolist()

    def copies(self, rows):
        """For each copy of these rows in any deposit: which of the rows it is, and where it stands in the list of copies."""
        return spread(self.copies_from[rows], self.copies_from[rows + 1] - self.copies_from[rows])

    @lru_cache(8000)
    def ranking(self, which, option_name):
        """Every hit in every deposit, in the contract's order."""
        options, (key, charge, mzs, heights) = data.OPTIONS[option_name][0], data.query(which)
        width = rounded(np.float64(options["precursor_da"] * 100000 if "precursor_da" in options else key * options.get("precursor_ppm", 20) / 1e6))
        steps = options.get("isotope_errors", [0])
        span = width + 100335 * max(map(abs, steps))
        rows = self.by_key[np.searchsorted(self.sorted_keys, key - span):np.searchsorted(self.sorted_keys, key + span, "right")]
        rows = rows if "min_matched_peaks" in options else rows[rows < self.first_unnamed]
        z = np.where(self.charge[rows] > 0, self.charge[rows], charge)
        fits = np.any([(np.abs(key - rounded(step * 100335 / np.maximum(z, 1)) - self.key[rows]) <= width) & ((z > 0) | (step == 0)) for step in steps], axis=0)
        rows = rows[fits & ((z == charge) | (charge == 0))]
        position, weight = prepare(np.array([key]), np.array([mzs]), np.array([heights]))
        millionths, matched = score(position[0], weight[0], options, self.positions[rows], self.weights[rows])
        hit = millionths >= max(1, rounded(np.float64(options.get("min_score", 0) * 1e6)))
        rows, millionths, matched = rows[hit], millionths[hit], matched[hit]
        of, copy = self.copies(rows)
        order = np.lexsort((self.copy_index[copy], self.copy_place[copy], -millionths[of]))
        return self.copy_place[copy[order]], self.copy_index[copy[order]], of[order].astype(np.int32), np.stack([rows, millionths, matched], 1).astype(np.int32)

    def searched(self, covered, retired, after):
        """Which deposits an answer with this coverage must be exact over."""
        upper, lower = (np.array([counts.get(lab, 0) for lab in self.labs]) for counts in (covered, after))
        live = (self.number_of <= upper[self.lab_of]) & (self.number_of > lower[self.lab_of])
        for lab, numbers in retired.items():
            live[self.places_of(lab, tuple(numbers))] = False
        return live

    @lru_cache(500)
    def places_of(self, lab, numbers):
        return np.array([self.place[lab, number] for number in numbers if (lab, number) in self.place], int)

    def top(self, which, option_name, live):
        """(score, lab, deposit, index, peptide, charge, matched peaks, precursor) of each hit."""
        options, (place, index, of, scored) = data.OPTIONS[option_name][0], self.ranking(which, option_name)
        k, distinct, hits, seen, start, step = options.get("k", 10), options.get("distinct") != "spectrum", [], set(), 0, 128
        while start < len(place):
            picked = start + np.flatnonzero(live[place[start:start + step]])
            for at, (row, millionths, matched) in zip(picked.tolist(), scored[of[picked]].tolist()):
                peptide = self.peptide[row]
                if not (distinct and peptide in seen):
                    seen.add(peptide)
                    hits.append((millionths / 1e6, *self.deposits[place[at]], int(index[at]), peptide, self.charges[row], matched, self.keys[row] / 100000))
                    if len(hits) == k:
                        return hits
            start, step = start + step, min(step * 2, 4096)
        return hits

    def holders(self, peptide, live):
        places = self.copy_place[self.copies(np.array(self.rows_of.get(peptide, []), int))[1]]
        return sorted(Counter(self.deposits[place][0] for place in places[live[places]].tolist()).items())
