// The three MS-Numpress encodings of mzML's peak arrays.

/** Each value is stored as its distance from the line through the two before it. */
export function linear(bytes) {
  const view = new DataView(bytes.buffer);
  const scale = view.getFloat64(0);
  const values = [8, 12].filter((at) => at < bytes.length).map((at) => view.getUint32(at, true));
  for (const distance of integersOf(bytes.subarray(16))) {
    values.push(2 * values.at(-1) - values.at(-2) + distance);
  }
  return values.map((value) => value / scale);
}

export const positiveIntegers = (bytes) => integersOf(bytes).map((value) => value >>> 0);

export function shortLogged(bytes) {
  const scale = new DataView(bytes.buffer).getFloat64(0);
  return Array.from(new Uint16Array(bytes.buffer, 8), (value) => Math.exp(value / scale) - 1);
}

/** A half-byte says how many leading half-bytes are all 0 (up to 8) or all 1; the rest follow. */
function integersOf(bytes) {
  const halves = [...bytes].flatMap((byte) => [byte >> 4, byte & 15]);
  const integers = [];
  let at = 0;
  while (at < halves.length && !(at === halves.length - 1 && halves[at] === 0)) {
    const head = halves[at++];
    const stored = head <= 8 ? 8 - head : 16 - head;
    if (at + stored > halves.length) throw new Error("a numpress array is cut off");
    let value = head <= 8 ? 0 : -1 << (4 * stored);
    for (let i = 0; i < stored; i++) value |= halves[at++] << (4 * i);
    integers.push(value);
  }
  return integers;
}
