// Files and pasted text, read by the command's own readers. No entry is dropped unsaid.

import { unpacker, withEngine } from "./engine.js";

/** @import { Outline } from "./engine.js" */
/** @import { Spectrum } from "./types.js" */
/** @typedef {{spectrum?: Spectrum, problem?: string}} Entry */

/**
 * It fails if the file cannot be read to its end.
 * @param {File} file
 * @param {(entries: Entry[]) => void} onEntries
 * @param {AbortSignal} [signal]
 * @returns {Promise<{digest: string, warnings: string[], misfits: object}>} The digest is of all entries.
 */
export function readFile(file, onEntries, signal) {
  /** @type {(some: {spectrum?: Outline, problem?: string}[], body: ArrayBuffer) => void} */
  const entries = (some, body) => {
    const unpack = unpacker(body);
    onEntries(some.map(({ spectrum, problem }) => (spectrum ? { spectrum: unpack(spectrum) } : { problem })));
  };
  return withEngine({ entries }, signal, (ask) => ask({ read: file.name }, file));
}

/** @param {{peaks: string, precursor: string, charge: string}} pasted */
export function fileOfPasted({ peaks, precursor, charge }) {
  if (peaks.includes("BEGIN IONS")) return new File([peaks], "pasted.mgf");
  if (!precursor.trim()) throw new Error("Enter the precursor m/z of these peaks.");
  for (const [place, line] of peaks.split("\n").entries()) checkPeak(line.trim(), place + 1);
  return new File([`BEGIN IONS\nTITLE=Pasted peaks\nPEPMASS=${precursor}\nCHARGE=${charge}\n${peaks}\nEND IONS\n`], "pasted");
}

/**
 * The reader would count the lines that are put before these, and take further peaks on a line for a remark.
 * @param {string} line
 * @param {number} number
 */
function checkPeak(line, number) {
  if (/^($|[#;!/]|\w+=)/.test(line)) return;
  const areNumbers = line.split(/\s+/).map((word) => Number.isFinite(Number(word)));
  if (areNumbers[0] && areNumbers[1] && !(areNumbers[2] && areNumbers[3])) return;
  const hasDecimalCommas = /^\d+(,\d+)?\s+\d+(,\d+)?$/.test(line);
  const advice = hasDecimalCommas ? "Write numbers with decimal points." : "Put one m/z and one intensity on each line, with a space or a tab between them.";
  throw new Error(`The peaks cannot be read, because line ${number} is “${line.slice(0, 60)}”. ${advice}`);
}

/** @param {File} file */
export async function isFasta(file) {
  return /\.(fa|faa|fasta)(\.gz)?$/i.test(file.name) || /^\s*>/.test(await file.slice(0, 1000).text().catch(() => ""));
}

/**
 * The browser's own decompressor fails at a second member, which `cat a.gz b.gz` and bgzip make.
 * @param {File} file Gzipped or not.
 * @returns {Promise<Blob>}
 */
export async function unzipped(file) {
  const [first, second] = new Uint8Array(await file.slice(0, 2).arrayBuffer());
  if (first !== 0x1f || second !== 0x8b) return file;
  /** @type {ArrayBuffer[]} */
  const parts = [];
  try {
    await withEngine({ bytes: (_, body) => parts.push(body) }, undefined, (ask) => ask("gunzip", file));
  } catch (error) {
    throw new Error(`${file.name} is cut off or damaged (${error}).`, { cause: error });
  }
  return new Blob(parts);
}
