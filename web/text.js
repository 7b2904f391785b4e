// The text of a file, piece by piece. A stream would drop what it has queued when its source fails.

const PIECE_BYTES = 128 << 10;
/** Well-formed UTF-8 beyond ASCII, in a text with one letter for each byte. */
const UTF_8 = /(?:[\xc2-\xdf]|(?:\xe0[\xa0-\xbf]|\xed[\x80-\x9f]|[\xe1-\xec\xee\xef][\x80-\xbf]|(?:\xf0[\x90-\xbf]|\xf4[\x80-\x8f]|[\xf1-\xf3][\x80-\xbf])[\x80-\xbf]))[\x80-\xbf]/g;

export async function* piecesOf(blob) {
  for (let at = 0; at < blob.size; at += PIECE_BYTES) yield new Uint8Array(await blob.slice(at, at + PIECE_BYTES).arrayBuffer());
}

export async function* textOf(pieces) {
  const decoder = new TextDecoder();
  for await (const piece of pieces) yield withoutZeros(decoder.decode(piece, { stream: true }));
  yield decoder.decode();
}

/** Takes a byte that is not UTF-8 for Latin-1. What XML declares as its encoding is often untrue. */
export async function* textElseLatin1(pieces) {
  let rest = new Uint8Array();
  for await (const piece of pieces) {
    const bytes = new Uint8Array(rest.length + piece.length);
    bytes.set(rest);
    bytes.set(piece, rest.length);
    // A letter that starts among the last three bytes may go on in the next piece.
    const tail = bytes.slice(-3);
    const start = tail.findLastIndex((byte) => byte < 0x80 || byte >= 0xc0);
    rest = tail.slice(tail[start] >= 0xc0 ? start : tail.length);
    yield withoutZeros(decoded(bytes.subarray(0, bytes.length - rest.length)));
  }
  yield decoded(rest);
}

function decoded(bytes) {
  const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  try {
    return decoder.decode(bytes);
  } catch {
    const latin1 = Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");
    return latin1.replace(UTF_8, (letter) => decoder.decode(Uint8Array.from(letter, (byte) => byte.charCodeAt(0))));
  }
}

function withoutZeros(text) {
  if (text.includes("\0")) throw new Error("It has zero bytes in its text, so it is damaged, or is not MGF or mzML.");
  return text;
}
