// The b and y ions of a peptide, and which peaks they explain.

const PROTON = 1.007276467;
const WATER = 18.010564684;
const RESIDUES = {
  G: 57.021464, A: 71.037114, S: 87.032028, P: 97.052764, V: 99.068414, T: 101.047679,
  C: 103.009185, L: 113.084064, I: 113.084064, J: 113.084064, N: 114.042927, D: 115.026943,
  Q: 128.058578, K: 128.094963, E: 129.042593, M: 131.040485, H: 137.058912, F: 147.068414,
  U: 150.953636, R: 156.101111, Y: 163.063329, W: 186.079313, O: 237.147727,
};

/**
 * Each residue as `{letter, tags, mass}`; a terminal modification goes with its neighbour.
 * An unknown mass is NaN, so the ions that contain it match nothing.
 */
export function residuesOf({ sequence, modifications }) {
  const residues = [...sequence].map((letter) => ({ letter, tags: [], mass: RESIDUES[letter] ?? NaN }));
  for (const { position, name, mass } of modifications.filter((each) => each.position !== null)) {
    const residue = residues[Math.min(Math.max(position, 1), residues.length) - 1];
    residue.tags.push(name);
    residue.mass += mass ?? NaN;
  }
  return residues;
}

/** Singly charged ions come first: they are the likelier explanation of a peak. */
export function ionsOf(residues, precursorCharge) {
  const ions = [];
  for (let charge = 1; charge <= Math.max(1, Math.min(3, precursorCharge - 1)); charge++) {
    const masses = { y: WATER, b: 0 };
    for (let number = 1; number < residues.length; number++) {
      masses.b += residues[number - 1].mass;
      masses.y += residues.at(-number).mass;
      for (const [series, mass] of Object.entries(masses)) {
        ions.push({ series, number, charge, mz: mass / charge + PROTON });
      }
    }
  }
  return ions;
}

/** The peaks as `{mz, intensity, ion}`. Each ion goes to the highest peak within `reach(mz)`. */
export function annotate({ mz, intensity }, ions, reach) {
  const peaks = Array.from(mz, (value, i) => ({ mz: value, intensity: intensity[i], ion: null }));
  const byHeight = peaks.filter((peak) => peak.intensity > 0).sort((a, b) => b.intensity - a.intensity);
  for (const ion of ions) {
    const peak = byHeight.find((each) => Math.abs(each.mz - ion.mz) <= reach(each.mz));
    if (peak) peak.ion ??= ion;
  }
  return byHeight;
}
