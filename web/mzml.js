// The MS2 spectra of an mzML file. The browser's XML parser cannot stream, so the text is cut
// into `<spectrum>` elements, and each is parsed alone.

import { chargesOf, massOf, onlyCharge } from "./numbers.js";
import { linear, positiveIntegers, shortLogged } from "./numpress.js";
import { unzstd } from "./zstd.js";

const MS_LEVEL = "MS:1000511";
const SELECTED_ION_MZ = "MS:1000744";
const OLD_MZ = "MS:1000040";
const WINDOW_TARGET = "MS:1000827";
const CHARGE = "MS:1000041";
const ARRAYS = { mz: "MS:1000514", intensity: "MS:1000515" };
const UNCOMPRESSED = "MS:1000576";
const ZLIB = ["MS:1000574", "MS:1002746", "MS:1002747", "MS:1002748", "MS:1003088"];
const SHUFFLED_ZSTD = "MS:1003781";
const ZSTD = ["MS:1003780", SHUFFLED_ZSTD, "MS:1003783", "MS:1003784", "MS:1003785"];
const NARROW = ["MS:1000521", "MS:1000519"];
const MAX_ARRAY_BYTES = 8_000_000;
const DOCUMENT_START = /(?=<mzML[\s>])/;
const CUT_OFF = "The file is cut off, or is not mzML: it lacks its proper end.";
/** How a comment, an instruction and a section of plain text begin and end. */
const ASIDES = { "<!--": "-->", "<?": "?>", "<![CDATA[": "]]>" };
const plain = (Type) => (bytes) => Array.from(new Type(bytes.buffer), Number);
// Numpress comes first, because such arrays name a width as well.
const DECODERS = {
  "MS:1002312": linear, "MS:1002746": linear, "MS:1003783": linear,
  "MS:1002313": positiveIntegers, "MS:1002747": positiveIntegers, "MS:1003784": positiveIntegers,
  "MS:1002314": shortLogged, "MS:1002748": shortLogged, "MS:1003785": shortLogged,
  "MS:1000523": plain(Float64Array), "MS:1000521": plain(Float32Array),
  "MS:1000522": plain(BigInt64Array), "MS:1000519": plain(Int32Array),
};

export async function* mzmlEntries(chunks) {
  const groups = new Map();
  let text = "";
  let count = 0;
  let hasListEnded = false;
  let hasEnded = false;
  for await (const chunk of cutBeforeDocuments(wholeDocuments(withoutAsides(chunks)))) {
    text += chunk;
    // An index may follow, a packed file's checksum, and another document, as `cat` leaves it.
    if (hasEnded) {
      const start = text.search(DOCUMENT_START);
      text = text.slice(start < 0 ? -"<mzML".length : start);
      if (start < 0) continue;
      hasListEnded = hasEnded = false;
      groups.clear();
    }
    let end = 0;
    for (const match of text.matchAll(/<(spectrum|referenceableParamGroup)\s[^>]*[^/]>.*?<\/\1>/gs)) {
      refuseRemains(text.slice(end, match.index));
      end = match.index + match[0].length;
      const element = parse(match[0]);
      const id = element.getAttribute("id");
      if (match[1] !== "spectrum") groups.set(id, termsOf(element, groups));
      else if (isMs2(element, groups)) {
        yield { id: id ?? `index=${count}`, read: () => spectrumOf(element, groups) };
        count++;
      }
    }
    text = text.slice(end);
    hasListEnded ||= text.includes("</spectrumList>");
    if (hasListEnded) refuseRemains(text);
    hasEnded = hasListEnded && text.includes("</mzML>");
    // Chromatograms may follow, and need not be kept.
    if (hasListEnded) text = text.slice(-"</mzML>".length);
  }
  if (!hasEnded) throw new Error(CUT_OFF);
}

/** Every document of a joined file must be whole, with only white space after it. */
async function* wholeDocuments(chunks) {
  const open = [];
  let isDeclared = false;
  let isBetween = false;
  let rest = "";
  for await (const chunk of chunks) {
    const text = rest + chunk;
    let end = 0;
    for (const { 0: tag, 1: opened, 2: closed, index } of text.matchAll(/<(indexedmzML|mzML|mzXML|declaration)[\s>]|<\/(indexedmzML|mzML)\s*>/g)) {
      if (opened === "mzXML") throw new Error("It is mzXML, which the page does not read. “spectramesh search” does.");
      const isInPlace = closed ? open.pop() === closed : open.length === 0 || (opened === "mzML" && open.join() === "indexedmzML");
      const follows = isBetween && text.slice(end, index).trim();
      if (!isInPlace || follows || (isDeclared && opened === "declaration")) throw new Error(CUT_OFF);
      isDeclared = opened === "declaration";
      if (opened && !isDeclared) open.push(opened);
      isBetween = Boolean(closed) && open.length === 0;
      end = index + tag.length;
    }
    rest = /<\/?\w*\s*$|$/.exec(text.slice(end).slice(-64))[0];
    if (isBetween && text.slice(end, text.length - rest.length).trim()) throw new Error(CUT_OFF);
    yield chunk;
  }
  if (open.length > 0 || isDeclared || rest) throw new Error(CUT_OFF);
}

/** So that one document's end is seen before the next one's spectra. */
async function* cutBeforeDocuments(chunks) {
  for await (const chunk of chunks) yield* chunk.split(DOCUMENT_START);
}

/** What looks like a tag inside an aside is none. The text of CDATA stays, escaped, and an XML declaration leaves a mark. */
async function* withoutAsides(chunks) {
  let rest = "";
  for await (const chunk of chunks) {
    rest += chunk;
    let kept = "";
    let opening;
    while ((opening = /<!--|<\?|<!\[CDATA\[/.exec(rest))) {
      const [start, closing] = [opening.index + opening[0].length, ASIDES[opening[0]]];
      const end = rest.indexOf(closing, start);
      if (end < 0) break;
      kept += rest.slice(0, opening.index);
      if (closing === "]]>") kept += rest.slice(start, end).replaceAll("&", "&amp;").replaceAll("<", "&lt;");
      if (closing === "?>" && /^xml\s/.test(rest.slice(start, end))) kept += "<declaration>";
      rest = rest.slice(end + closing.length);
    }
    // An aside, or its very opening, may go on in the next chunk.
    const unfinished = opening?.index ?? /<(![-[A-Z]*)?$|$/.exec(rest).index;
    yield kept + rest.slice(0, unfinished);
    rest = rest.slice(unfinished);
  }
  if (rest) throw new Error(CUT_OFF);
}

/** What lies between whole spectra must hold no half of one. */
function refuseRemains(text) {
  const place = text.search(/<\/spectrum>|<spectrum\s[^>]*[^/]>/);
  if (place >= 0) throw new Error(`Malformed XML: a piece is missing near ${text.slice(place, place + 80)}`);
}

/** Where the file gives no level, a precursor tells. */
function isMs2(element, groups) {
  const level = parseFloat(termsOf(element, groups).get(MS_LEVEL));
  return Number.isNaN(level) ? element.querySelector("precursor") !== null : level === 2;
}

function parse(text) {
  const parsed = new DOMParser().parseFromString(text, "text/xml");
  if (parsed.querySelector("parsererror")) throw new Error(`Malformed XML: ${text.slice(0, 80)}`);
  return parsed.documentElement;
}

/** An element's own controlled terms and those of the groups it refers to, by accession. */
function termsOf(element, groups) {
  return new Map([...(element?.children ?? [])].flatMap((child) => {
    if (child.tagName !== "cvParam") return [...(groups.get(child.getAttribute("ref")) ?? [])];
    return [[child.getAttribute("accession"), child.getAttribute("value")]];
  }));
}

async function spectrumOf(element, groups) {
  const ion = termsOf(element.querySelector("selectedIon"), groups);
  const isolation = termsOf(element.querySelector("precursor")?.querySelector("isolationWindow"), groups);
  const charges = element.querySelector("selectedIon")?.querySelectorAll(`[accession="${CHARGE}"]`) ?? [];
  const stated = [ion.get(CHARGE), ...[...charges].map((term) => term.getAttribute("value"))];
  const spectrum = {
    precursor_mz: massOf("the selected ion m/z", ion.get(SELECTED_ION_MZ) ?? ion.get(OLD_MZ)) ||
      massOf("the isolation window's target", isolation.get(WINDOW_TARGET)),
    charge: onlyCharge(chargesOf(stated.join(" "))),
    mz: [],
    intensity: [],
  };
  for (const array of element.querySelectorAll("binaryDataArray")) {
    const terms = termsOf(array, groups);
    const name = Object.keys(ARRAYS).find((kind) => terms.has(ARRAYS[kind]));
    if (name) spectrum[name] = await decode(array.querySelector("binary").textContent, terms);
  }
  if (Number(element.getAttribute("defaultArrayLength")) > 0 && spectrum.mz.length === 0) {
    throw new Error("the m/z array is missing or empty");
  }
  return spectrum;
}

async function decode(base64, terms) {
  let bytes = Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));
  if (bytes.length === 0) return [];
  const encoding = Object.keys(DECODERS).find((accession) => terms.has(accession));
  const isZlib = ZLIB.some((accession) => terms.has(accession));
  const isZstd = ZSTD.some((accession) => terms.has(accession));
  if (!encoding || !(isZlib || isZstd || terms.has(UNCOMPRESSED) || encoding.startsWith("MS:1002"))) {
    throw new Error("its peaks are in an encoding that this page cannot read");
  }
  if (isZlib) {
    const inflated = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("deflate"));
    bytes = new Uint8Array(await new Response(inflated).arrayBuffer());
  }
  if (isZstd) bytes = unzstd(bytes, MAX_ARRAY_BYTES);
  if (terms.has(SHUFFLED_ZSTD)) bytes = unshuffled(bytes, NARROW.some((accession) => terms.has(accession)) ? 4 : 8);
  return bytes.length === 0 ? [] : DECODERS[encoding](bytes);
}

/** The numbers' first bytes come first, then all their second bytes, and so on. */
function unshuffled(bytes, width) {
  const count = Math.floor(bytes.length / width);
  return bytes.map((byte, at) => (at < count * width ? bytes[(at % width) * count + Math.floor(at / width)] : byte));
}
