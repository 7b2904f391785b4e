// The two entropy codes of zstd (RFC 8878, section 4): finite state entropy, or FSE, and Huffman's.

const MAX_HUFFMAN_BITS = 11;
const MAX_WEIGHT_LOG = 6;
const highestBit = (number) => 31 - Math.clz32(number);

export function ensure(condition) {
  if (!condition) throw new Error("a zstd array is cut off or damaged");
}

export class Reader {
  constructor(bytes) {
    this.bytes = bytes;
    this.at = 0;
  }

  get left() {
    return this.bytes.length - this.at;
  }

  take(count) {
    ensure(count <= this.left);
    return this.bytes.slice(this.at, (this.at += count));
  }

  /** Little-endian. */
  number(byteCount) {
    return this.take(byteCount).reduceRight((value, byte) => 256 * value + byte, 0);
  }
}

/** The bits beyond either end are zeros. */
function bitsAt(bytes, start, count) {
  let value = 0;
  for (let at = (start + count - 1) >> 3; at >= start >> 3; at--) value = 256 * value + (bytes[at] ?? 0);
  return Math.floor(value / (1 << (start & 7))) % ((1 << count) >>> 0);
}

/** Reads from the end, where a set bit marks the start. `left` is negative once it has read too far. */
export class BackwardBits {
  constructor(bytes) {
    ensure(bytes.at(-1) > 0);
    this.bytes = bytes;
    this.left = 8 * (bytes.length - 1) + highestBit(bytes.at(-1));
  }

  peek(count) {
    return bitsAt(this.bytes, this.left - count, count);
  }

  read(count) {
    return bitsAt(this.bytes, (this.left -= count), count);
  }
}

/** Each symbol has its share of the `2 ** log` states. A share of -1 is one state at the table's end. */
export function fseTableOf(log, shares) {
  const size = 1 << log;
  const symbols = Array(size);
  let end = size;
  shares.forEach((share, symbol) => share === -1 && (symbols[--end] = symbol));
  let at = 0;
  shares.forEach((share, symbol) => {
    for (let i = 0; i < share; i++) {
      symbols[at] = symbol;
      do at = (at + (size >> 1) + (size >> 3) + 3) % size;
      while (at >= end);
    }
  });
  const ranks = shares.map(Math.abs);
  const states = symbols.map((symbol) => {
    const rank = ranks[symbol]++;
    const width = log - highestBit(rank);
    return { symbol, width, base: (rank << width) - size };
  });
  return { first: (bits) => states[bits.read(log)], next: ({ base, width }, bits) => states[base + bits.read(width)] };
}

export function readFseTable(input, maxLog) {
  let place = 8 * input.at;
  const read = (count) => bitsAt(input.bytes, (place += count) - count, count);
  const log = 5 + read(4);
  ensure(log <= maxLog);
  const shares = [];
  for (let left = 1 << log; left > 0; left -= Math.abs(shares.at(-1))) {
    // The least values take one bit less than the others.
    const width = highestBit(left + 1);
    const shortValues = 2 ** (width + 1) - (left + 2);
    let value = read(width);
    if (value >= shortValues && read(1)) value += 2 ** width - shortValues;
    shares.push(value - 1);
    for (let zeros = value === 1 ? 3 : 0; zeros === 3; ) shares.push(...Array((zeros = read(2))).fill(0));
    ensure(shares.length <= 256);
  }
  input.take(Math.ceil(place / 8) - input.at);
  return fseTableOf(log, shares);
}

/** For each value of the next `width` bits, the symbol that they begin with. */
export function readHuffmanTable(input) {
  const header = input.number(1);
  const weights = header < 128 ? packedWeights(new Reader(input.take(header))) : plainWeights(input, header - 127);
  const total = weights.reduce((sum, weight) => sum + (weight && 2 ** (weight - 1)), 0);
  ensure(total > 0 && total < 2 ** MAX_HUFFMAN_BITS);
  // The last symbol fills the table.
  const width = highestBit(total) + 1;
  weights.push(highestBit(2 ** width - total) + 1);
  const cells = [];
  for (let weight = 1; weight <= width; weight++) {
    weights.forEach((own, symbol) => {
      if (own === weight) cells.push(...Array(2 ** (weight - 1)).fill({ symbol, length: width + 1 - weight }));
    });
  }
  ensure(cells.length === 2 ** width);
  return { width, cells };
}

function plainWeights(input, count) {
  return [...input.take(Math.ceil(count / 2))].flatMap((byte) => [byte >> 4, byte & 15]).slice(0, count);
}

/** Two states take turns until the bits run out. */
function packedWeights(input) {
  const table = readFseTable(input, MAX_WEIGHT_LOG);
  const bits = new BackwardBits(input.take(input.left));
  const weights = [];
  let [state, other] = [table.first(bits), table.first(bits)];
  do {
    ensure(weights.length < 254);
    weights.push(state.symbol);
    [state, other] = [other, table.next(state, bits)];
  } while (bits.left >= 0);
  return [...weights, state.symbol];
}

export function huffmanSymbols({ width, cells }, bytes, count) {
  const bits = new BackwardBits(bytes);
  const symbols = [];
  while (symbols.length < count) {
    const { symbol, length } = cells[bits.peek(width)];
    symbols.push(symbol);
    bits.left -= length;
  }
  ensure(count >= 0 && bits.left === 0);
  return symbols;
}
