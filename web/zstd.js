// Unpacks zstd (RFC 8878), which browsers' `DecompressionStream` does not know. It has no dictionaries.

import { BackwardBits, fseTableOf, huffmanSymbols, readFseTable, readHuffmanTable, Reader, ensure } from "./entropy.js";
import { xxh64 } from "./xxhash.js";

const MAGIC = 0xfd2fb528;
const SKIPPABLE_MAGIC = 0x184d2a50;
const [RAW, REPEATED, COMPRESSED] = [0, 1, 2];
const times = (count, value) => Array(count).fill(value);

/** Each code stands for a base, to which so many further bits are added. */
function codesFrom(base, widths) {
  return widths.map((bits) => ({ bits, base: (base += 2 ** bits) - 2 ** bits }));
}

/** The three parts of a sequence, in the order of their tables. */
const PARTS = [
  { // How many literals come first.
    codes: codesFrom(0, [...times(16, 0), 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16]),
    predefined: fseTableOf(6, [4, 3, ...times(11, 2), 1, 1, 1, ...times(9, 2), 3, 2, ...times(5, 1), ...times(4, -1)]),
    maxLog: 9,
  },
  { // How far back the match lies.
    codes: codesFrom(1, [...Array(32).keys()]),
    predefined: fseTableOf(5, [...times(6, 1), 2, 2, 2, ...times(15, 1), ...times(5, -1)]),
    maxLog: 8,
  },
  { // How long the match is.
    codes: codesFrom(3, [...times(32, 0), 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16]),
    predefined: fseTableOf(6, [1, 4, 3, ...times(6, 2), ...times(37, 1), ...times(7, -1)]),
    maxLog: 9,
  },
];

/** Throws if the data is damaged, or unpacks to more than `maxBytes`. */
export function unzstd(bytes, maxBytes) {
  const input = new Reader(bytes);
  const output = [];
  while (input.left > 0) {
    const magic = input.number(4);
    if (magic >>> 4 === SKIPPABLE_MAGIC >>> 4) {
      input.take(input.number(4));
    } else {
      ensure(magic === MAGIC);
      new Frame(output, maxBytes).read(input);
    }
  }
  return Uint8Array.from(output);
}

class Frame {
  // A block may use these of the blocks before it.
  #huffman = null;
  #tables = [];
  #recentOffsets = [1, 4, 8];

  constructor(output, maxBytes) {
    Object.assign(this, { output, maxBytes, start: output.length });
  }

  read(input) {
    const flags = input.number(1);
    const isOneSegment = (flags >> 5) & 1;
    if (!isOneSegment) input.take(1);
    const dictionary = input.number([0, 1, 2, 4][flags & 3]);
    ensure(dictionary === 0 && (flags & 8) === 0);
    const sizeBytes = [isOneSegment, 2, 4, 8][flags >> 6];
    const size = input.number(sizeBytes) + (sizeBytes === 2 ? 256 : 0);
    while (!this.#readBlock(input));
    ensure(sizeBytes === 0 || size === this.output.length - this.start);
    if (flags & 4) ensure(input.number(4) === Number(xxh64(Uint8Array.from(this.output.slice(this.start))) & 0xffffffffn));
  }

  /** Whether it was the last. */
  #readBlock(input) {
    const header = input.number(3);
    const [kind, size] = [(header >> 1) & 3, header >> 3];
    ensure(kind <= COMPRESSED);
    if (kind === COMPRESSED) {
      const block = new Reader(input.take(size));
      const literals = new Reader(this.#readLiterals(block));
      this.#readSequences(block, literals);
      this.#append(literals.take(literals.left));
    } else {
      this.#append(storedBytes(input, kind, size));
    }
    return header & 1;
  }

  #readLiterals(block) {
    const first = block.number(1);
    const [kind, layout] = [first & 3, (first >> 2) & 3];
    if (kind === RAW || kind === REPEATED) {
      return storedBytes(block, kind, layout & 1 ? (first >> 4) + 16 * block.number(layout === 1 ? 1 : 2) : first >> 3);
    }
    const sizes = (first >> 4) + 16 * block.number([2, 2, 3, 4][layout]);
    const range = 2 ** [10, 10, 14, 18][layout];
    const [count, packed] = [sizes % range, new Reader(block.take(Math.floor(sizes / range)))];
    if (kind === COMPRESSED) this.#huffman = readHuffmanTable(packed);
    ensure(this.#huffman);
    const leading = layout === 0 ? [] : [packed.number(2), packed.number(2), packed.number(2)];
    const quarter = Math.ceil(count / 4);
    const streams = leading.map((size) => huffmanSymbols(this.#huffman, packed.take(size), quarter));
    return [].concat(...streams, huffmanSymbols(this.#huffman, packed.take(packed.left), count - leading.length * quarter));
  }

  #readSequences(block, literals) {
    let count = block.number(1);
    if (count === 255) count = 0x7f00 + block.number(2);
    else if (count >= 128) count = 256 * (count - 128) + block.number(1);
    if (count === 0) return ensure(block.left === 0);
    const modes = block.number(1);
    ensure((modes & 3) === 0);
    this.#tables = PARTS.map((part, i) => tableOf(block, (modes >> (6 - 2 * i)) & 3, part, this.#tables[i]));
    const bits = new BackwardBits(block.take(block.left));
    const states = this.#tables.map((table) => table.first(bits));
    const valueOf = (i) => {
      const code = PARTS[i].codes[states[i].symbol];
      ensure(code);
      return code.base + bits.read(code.bits);
    };
    while (count-- > 0) {
      const [offset, matchLength, literalCount] = [1, 2, 0].map(valueOf);
      this.#append(literals.take(literalCount));
      this.#repeat(this.#distanceOf(offset, literalCount), matchLength);
      if (count > 0) for (const i of [0, 2, 1]) states[i] = this.#tables[i].next(states[i], bits);
    }
    ensure(bits.left === 0);
  }

  /** The offsets 1 to 3 stand for recent distances, and for the next ones if no literal came first. */
  #distanceOf(offset, literalCount) {
    const recent = this.#recentOffsets;
    const place = offset > 3 ? 3 : offset - (literalCount > 0 ? 1 : 0);
    const distance = offset > 3 ? offset - 3 : recent[place] ?? recent[0] - 1;
    recent.splice(Math.min(place, 2), 1);
    recent.unshift(distance);
    return distance;
  }

  #append(bytes) {
    this.#makeRoom(bytes.length);
    for (const byte of bytes) this.output.push(byte);
  }

  #repeat(distance, length) {
    ensure(distance > 0 && distance <= this.output.length - this.start);
    this.#makeRoom(length);
    while (length-- > 0) this.output.push(this.output[this.output.length - distance]);
  }

  #makeRoom(count) {
    if (this.output.length + count > this.maxBytes) throw new Error("it has too many peaks");
  }
}

function storedBytes(input, kind, count) {
  return kind === RAW ? input.take(count) : new Uint8Array(count).fill(input.number(1));
}

function tableOf(block, mode, { predefined, maxLog }, previous) {
  if (mode === 0) return predefined;
  if (mode === REPEATED) return fseTableOf(0, [...times(block.number(1), 0), 1]);
  if (mode === COMPRESSED) return readFseTable(block, maxLog);
  ensure(previous);
  return previous;
}
