// XXH64 with the seed 0, which is zstd's checksum.

const [P1, P2, P3, P4, P5] = [0x9e3779b185ebca87n, 0xc2b2ae3d27d4eb4fn, 0x165667b19e3779f9n, 0x85ebca77c2b2ae63n, 0x27d4eb2f165667c5n];
const wrapped = (value) => BigInt.asUintN(64, value);
const rotated = (value, by) => wrapped(value << by) | (wrapped(value) >> (64n - by));
const round = (sum, word) => wrapped(rotated(sum + word * P2, 31n) * P1);

export function xxh64(bytes) {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  let at = 0;
  const nextWord = () => view.getBigUint64((at += 8) - 8, true);
  let hash = P5;
  if (bytes.length >= 32) {
    let lanes = [P1 + P2, P2, 0n, -P1];
    while (at + 32 <= bytes.length) lanes = lanes.map((lane) => round(lane, nextWord()));
    hash = [1n, 7n, 12n, 18n].reduce((sum, by, i) => sum + rotated(lanes[i], by), 0n);
    for (const lane of lanes) hash = (hash ^ round(0n, lane)) * P1 + P4;
  }
  hash += BigInt(bytes.length);
  while (at + 8 <= bytes.length) hash = rotated(hash ^ round(0n, nextWord()), 27n) * P1 + P4;
  for (; at + 4 <= bytes.length; at += 4) hash = rotated(hash ^ (BigInt(view.getUint32(at, true)) * P1), 23n) * P2 + P3;
  for (; at < bytes.length; at++) hash = rotated(hash ^ (BigInt(bytes[at]) * P5), 11n) * P1;
  for (const [shift, prime] of [[33n, P2], [29n, P3], [32n, 1n]]) hash = (wrapped(hash) ^ (wrapped(hash) >> shift)) * prime;
  return wrapped(hash);
}
