// Query spectra from MGF, mzML or pasted text. Files are streamed, so a large run costs only as
// much as is read of it. An entry is either `{spectrum}` or `{problem}`; nothing is dropped unsaid.

import { mzmlEntries } from "./mzml.js";

export async function* entriesOfFile(blob) {
  const [first, second] = new Uint8Array(await blob.slice(0, 2).arrayBuffer());
  const open = () => {
    const isGzip = first === 0x1f && second === 0x8b;
    const bytes = blob.stream();
    return chunksOf(isGzip ? bytes.pipeThrough(new DecompressionStream("gzip")) : bytes);
  };
  const { value: start = "" } = await open().next();
  const entries = start.trimStart().startsWith("<") ? mzmlEntries(open()) : mgfEntries(open());
  for await (const { id, read } of entries) {
    try {
      yield { spectrum: checked({ id: id.slice(0, 250), ...(await read()) }) };
    } catch (error) {
      yield { problem: `${id}: ${error.message}` };
    }
  }
}

export function spectrumOfPeaks(text, precursor, charge) {
  const precursor_mz = Number(precursor);
  const peaks = peaksOfLines(text.split("\n").filter((line) => line.trim()));
  return checked({ id: "Pasted peaks", precursor_mz, charge: Number(charge) || null, ...peaks });
}

async function* chunksOf(bytes) {
  const reader = bytes.pipeThrough(new TextDecoderStream()).getReader();
  for (let next = await reader.read(); !next.done; next = await reader.read()) yield next.value;
}

async function* linesOf(chunks) {
  let rest = "";
  for await (const chunk of chunks) {
    const lines = (rest + chunk).split(/[\r\n]+/);
    rest = lines.pop();
    yield lines;
  }
  yield [rest];
}

async function* mgfEntries(chunks) {
  const shared = {};
  let entry = null;
  let count = 0;
  for await (const lines of linesOf(chunks)) {
    for (const line of lines.map((untrimmed) => untrimmed.trim())) {
      const field = /^([A-Za-z_][^=]*)=(.*)$/.exec(line);
      if (line === "BEGIN IONS") {
        if (entry) throw new Error(`Entry ${count} has no END IONS.`);
        entry = { fields: { CHARGE: shared.CHARGE }, peaks: [] };
      } else if (line === "END IONS" && entry) {
        const { fields, peaks } = entry;
        yield { id: fields.TITLE ?? `index=${count}`, read: () => mgfSpectrum(fields, peaks) };
        entry = null;
        count++;
      } else if (field) {
        (entry?.fields ?? shared)[field[1].toUpperCase()] = field[2].trim();
      } else if (line && !/^[#;!/]/.test(line)) {
        entry?.peaks.push(line);
      }
    }
  }
  if (entry) throw new Error(`The file is cut off in entry ${count}.`);
}

function mgfSpectrum(fields, peaks) {
  if (fields.CHARGE?.includes("-")) throw new Error("the charge is negative");
  const charges = fields.CHARGE?.match(/\d+(\.\d*)?/g) ?? [];
  const charge = (charges.length === 1 && Math.round(charges[0])) || null;
  return { precursor_mz: parseFloat(fields.PEPMASS), charge, ...peaksOfLines(peaks) };
}

function peaksOfLines(lines) {
  const pairs = lines.map((line) => {
    const [mz, intensity] = line.trim().split(/[\s,;]+/).map(Number);
    if (!Number.isFinite(mz + intensity)) {
      throw new Error(`"${line.slice(0, 40)}" is not an m/z and an intensity`);
    }
    return [mz, intensity];
  });
  return { mz: pairs.map(([mz]) => mz), intensity: pairs.map(([, intensity]) => intensity) };
}

function checked(spectrum) {
  const { precursor_mz, charge, mz, intensity } = spectrum;
  if (!(precursor_mz > 0)) throw new Error("there is no precursor m/z");
  if (charge < 0) throw new Error("the charge is negative");
  if (mz.length !== intensity.length) throw new Error("the peak arrays differ in length");
  if (![...mz, ...intensity].every(Number.isFinite)) throw new Error("a peak is not a number");
  return spectrum;
}
