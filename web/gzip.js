// gzip of one member or of several, as `cat a.gz b.gz` and bgzip make them. The browser's
// decompressor fails at the end of the first, and does not say where that is.

import { piecesOf } from "./text.js";

export async function* gunzip(blob) {
  // The member being read, and how many of its bytes earlier tries have given.
  let start = 0;
  let given = 0;
  let failure;
  for await (const end of possibleEnds(blob)) {
    let seen = 0;
    try {
      for await (const piece of unpacked(blob.slice(start, end))) {
        const fresh = piece.subarray(given - seen);
        seen += piece.length;
        given += fresh.length;
        yield fresh;
      }
    } catch (error) {
      failure = error;
      continue;
    }
    if (end === blob.size) return;
    [start, given] = [end, 0];
  }
  // Chromium begins with the name of the call that failed.
  throw new Error(`The gzip data is cut off or damaged: ${failure.message.replace(/^Failed to execute .*?: /, "")}`);
}

async function* unpacked(member) {
  const { readable, writable } = new DecompressionStream("gzip");
  const reader = readable.getReader();
  // The reader is told of any failure.
  feed(member, writable.getWriter()).catch(() => {});
  for (let next = await reader.read(); !next.done; next = await reader.read()) yield next.value;
}

async function feed(member, writer) {
  try {
    for await (const piece of piecesOf(member)) await writer.write(piece);
    // To close a cut member drops the output that is still queued. A write waits until that has been read.
    await writer.write(new Uint8Array());
    await writer.close();
  } catch (error) {
    await writer.abort(error);
  }
}

/** The file's end, which is nearly always right. Then each place that looks like a header, and the end again. */
async function* possibleEnds(blob) {
  yield blob.size;
  const step = 1 << 20;
  for (let offset = 1; offset < blob.size; offset += step) {
    const bytes = new Uint8Array(await blob.slice(offset, offset + step + 2).arrayBuffer());
    for (let at = bytes.indexOf(0x1f); at >= 0; at = bytes.indexOf(0x1f, at + 1)) {
      if (bytes[at + 1] === 0x8b && bytes[at + 2] === 8) yield offset + at;
    }
  }
  yield blob.size;
}
