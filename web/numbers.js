// Numbers, charges and peak lines, read by the rules of the command line (docs/reference/formats.md).
// `Number` and `parseFloat` are too forgiving: they take "0x10", and the 500 of "500,25".

const DECIMAL = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const NO_CHARGE = /^(\+|and|or|Mr|none|null|NA|unknown)?$/i;
/** An m/z, an intensity, and whatever follows them. */
const PEAK = /^([^\s;"]+)\s+([^\s;"]+)\s*(.*)$/;

const valueOf = (text) => (DECIMAL.test(text) ? Number(text) : NaN);

/** Tools write an empty value or a zero when they have none. */
export function massOf(field, text) {
  const value = valueOf(text?.trim() || "0");
  if (!Number.isFinite(value)) throw new Error(`${field} must be a number with a decimal point, not "${text}"`);
  return value;
}

/** The different charges in `2`, `2+`, `+2`, `2.0+` or `2+ and 3+`. Zero is no charge. */
export function chargesOf(text) {
  const words = (text ?? "").split(/[\s,;/|]/).filter((word) => !NO_CHARGE.test(word));
  const charges = words.map((word) => {
    const value = valueOf(word.replace(/[+-]$/, ""));
    if (value < 0 || (value > 0 && word.endsWith("-"))) throw new Error(`the charge "${text}" is negative`);
    if (!Number.isInteger(value) || value > 255) throw new Error(`"${text}" is not a charge; write it like 2+`);
    return value;
  });
  return [...new Set(charges)].filter(Boolean);
}

/** Several charges mean that it is unknown. */
export const onlyCharge = (charges) => (charges.length === 1 ? charges[0] : null);

/** A line has one peak and perhaps a remark, or several peaks that semicolons part. */
export function peaksOfLines(lines) {
  const peaks = { mz: [], intensity: [] };
  for (const line of lines) {
    let rest = line.trim();
    while (rest !== undefined) {
      const [, mz, intensity, tail] = PEAK.exec(rest) ?? [];
      if (![mz, intensity].map(valueOf).every(Number.isFinite)) {
        throw new Error(`"${line.slice(0, 40)}" is not an m/z and an intensity; ` +
          "write two numbers with decimal points, and a blank between them");
      }
      peaks.mz.push(Number(mz));
      peaks.intensity.push(Number(intensity));
      rest = /^;\s*(\d.*)$/.exec(tail)?.[1];
    }
  }
  return peaks;
}
