// Query spectra from MGF, mzML or pasted text. Files are streamed, so a large run costs only as
// much as is read of it. An entry is either `{spectrum}` or `{problem}`; nothing is dropped unsaid.

import { gunzip } from "./gzip.js";
import { mzmlEntries } from "./mzml.js";
import { chargesOf, massOf, onlyCharge, peaksOfLines } from "./numbers.js";
import { piecesOf, textElseLatin1, textOf } from "./text.js";

const MAX_PRECURSOR_MZ = 40000;
const MAX_ID_BYTES = 1024;
/** Between entries prose is harmless, but these mean that an entry has lost its first line, or that XML was joined on. */
const DEBRIS = /^(\d|BEGIN IONS|END IONS|<\/spectrum>|<\/scan>)/i;
/** Ion mobility comes as `1/K0=0.9`, so a digit alone does not make a peak. */
const FIELD = /^([^\d=][^=]*|\d\/[^=]*)=(.*)$/;
const COMMENT = /[#;!]|(?<!\S)\//;

export async function* entriesOfFile(blob) {
  const [first, second] = new Uint8Array(await blob.slice(0, 2).arrayBuffer());
  const open = () => (first === 0x1f && second === 0x8b ? gunzip(blob) : piecesOf(blob));
  const entries = (await isXml(textOf(open()))) ? mzmlEntries(textElseLatin1(open())) : mgfEntries(textOf(open()));
  for await (const { id, read } of entries) {
    try {
      yield { spectrum: checked({ id: shortened(id), ...(await read()) }) };
    } catch (error) {
      yield { problem: `${id}: ${error.message}` };
    }
  }
}

export function spectrumOfPeaks(text, precursor, charge) {
  const precursor_mz = massOf("The precursor m/z", precursor);
  const peaks = peaksOfLines(text.split("\n").filter((line) => line.trim()));
  return checked({ id: "Pasted peaks", precursor_mz, charge: onlyCharge(chargesOf(charge)), ...peaks });
}

function shortened(id) {
  return id.slice(0, new TextEncoder().encodeInto(id, new Uint8Array(MAX_ID_BYTES)).read);
}

async function isXml(chunks) {
  for await (const chunk of chunks) {
    if (chunk.trim()) return chunk.trimStart().startsWith("<");
  }
  return false;
}

async function* linesOf(chunks) {
  let rest = "";
  for await (const chunk of chunks) {
    const lines = (rest + chunk).split(/[\r\n]+/);
    rest = lines.pop();
    yield lines;
  }
  const last = rest.trim();
  if (last && "BEGIN IONS".startsWith(last)) fail("The file is cut off at the start of an entry.");
  yield [rest];
}

async function* mgfEntries(chunks) {
  let sharedCharge;
  let entry = null;
  let count = 0;
  let isDebrisReported = false;
  const finish = (whole, read) => ({ id: whole.fields.TITLE?.findLast(Boolean) || `index=${count}`, read });
  for await (const lines of linesOf(chunks)) {
    for (const line of lines.map((untrimmed) => untrimmed.trim())) {
      const field = FIELD.exec(line);
      if (/^BEGIN IONS([\s\x1a]|$)/i.test(line)) {
        if (entry) {
          yield finish(entry, () => fail("END IONS is missing before the next BEGIN IONS"));
          count++;
        }
        entry = { fields: {}, peaks: [], sharedCharge };
        isDebrisReported = false;
      } else if (entry && /^END IONS([\s\x1a]|$)/i.test(line)) {
        const whole = entry;
        yield finish(whole, () => mgfSpectrum(whole));
        entry = null;
        count++;
      } else if (!line || /^[#;!/]/.test(line)) {
        continue;
      } else if (field) {
        const [key, value] = [field[1].trim().toUpperCase(), field[2].trim()];
        if (entry) (entry.fields[key] ??= []).push(value);
        else if (key === "CHARGE") sharedCharge = value;
      } else if (entry) {
        entry.peaks.push(line);
      } else if (count === 0 && /^\d/.test(line)) {
        continue; // Before the first entry, Mascot takes numbers as a peptide mass fingerprint.
      } else if (DEBRIS.test(line) && !isDebrisReported) {
        isDebrisReported = true;
        yield { id: line.slice(0, 40), read: () => fail("this line belongs to no entry") };
      }
    }
  }
  if (entry) throw new Error(`The file is cut off in entry ${count}.`);
  if (count === 0) fail("It is neither MGF nor mzML.");
}

function fail(reason) {
  throw new Error(reason);
}

function mgfSpectrum({ fields, peaks, sharedCharge }) {
  // Mascot allows `PEPMASS=m/z intensity charge`. The first such line with an m/z counts.
  const precursors = (fields.PEPMASS ?? []).map((value) => value.split(COMMENT)[0].split(/\s+/));
  const [precursor] = precursors.filter(([mz]) => massOf("PEPMASS", mz) !== 0);
  const inPeptide = /\/(\d+)$/.exec(fields.SEQ?.[0] ?? "")?.[1];
  const stated = [fields.CHARGE?.join(" "), precursor?.[2], inPeptide].map(chargesOf);
  const charges = stated.find((some) => some.length > 0) ?? chargesOf(fields.CHARGE ? "" : sharedCharge);
  return { precursor_mz: Number(precursor?.[0]), charge: onlyCharge(charges), ...peaksOfLines(peaks) };
}

function checked(spectrum) {
  const { precursor_mz, mz, intensity } = spectrum;
  if (!precursor_mz) fail("there is no precursor m/z");
  if (precursor_mz < 0 || precursor_mz > MAX_PRECURSOR_MZ) {
    fail(`the precursor m/z must be above 0 and at most ${MAX_PRECURSOR_MZ}`);
  }
  if (mz.length !== intensity.length) fail("the peak arrays differ in length");
  if (![...mz, ...intensity.map(Math.fround)].every(Number.isFinite)) fail("a peak is not a finite number");
  return spectrum;
}
