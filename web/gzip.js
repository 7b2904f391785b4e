// gzip of one member or of several, as `cat a.gz b.gz` and bgzip make them. The browser's
// decompressor fails at the end of the first, and does not say where that is.

export async function* gunzip(blob) {
  // The member being read, and how many of its bytes earlier tries have given.
  let start = 0;
  let given = 0;
  let failure;
  for await (const end of possibleEnds(blob)) {
    const reader = blob.slice(start, end).stream().pipeThrough(new DecompressionStream("gzip")).getReader();
    let seen = 0;
    try {
      for (let next = await reader.read(); !next.done; next = await reader.read()) {
        const fresh = next.value.subarray(given - seen);
        seen += next.value.length;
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
  throw new Error(`The gzip data is cut off or damaged: ${failure.message}`);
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
