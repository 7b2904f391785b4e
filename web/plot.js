// The spectrum plot, mirrored when the library's peaks are known, and the sequence above it.

import { html, svg } from "./dom.js";

const MARGIN = { left: 44, right: 12, top: 22, bottom: 40 };
/** For each key, how far the two ends move, as shares of the range on show. */
const MOVES = { "+": [0.25, -0.25], "=": [0.25, -0.25], "-": [-0.5, 0.5], ArrowLeft: [-0.25, -0.25], ArrowRight: [0.25, 0.25] };
const NARROWEST_MZ = 0.5;
const SUPERSCRIPTS = ["", "", "²⁺", "³⁺"];

export class Plot {
  #element;
  #query = [];
  #library = null;
  #zoom = null;
  #mzAt = null;

  constructor(element) {
    this.#element = element;
    new ResizeObserver(() => this.#draw()).observe(element);
    element.addEventListener("pointerdown", (event) => this.#brush(event));
    element.addEventListener("dblclick", () => this.zoomTo(null));
    element.addEventListener("keydown", (event) => this.#moveBy(event));
  }

  /** Both are annotated peaks, highest first. `library` may be null. */
  show(query, library) {
    this.#query = query;
    this.#library = library;
    this.#draw();
  }

  zoomTo(range) {
    this.#zoom = range;
    this.#draw();
  }

  #wholeRange() {
    return rangeOf([...this.#query, ...(this.#library ?? [])]);
  }

  #moveBy(event) {
    const move = MOVES[event.key];
    if (event.ctrlKey || event.metaKey || event.altKey || !(move || event.key === "0")) return;
    event.preventDefault();
    if (!move) return this.zoomTo(null);
    const whole = this.#wholeRange();
    const shown = this.#zoom ?? whole;
    const [low, high] = shown.map((end, i) => end + move[i] * (shown[1] - shown[0]));
    const width = Math.min(high - low, whole[1] - whole[0]);
    const start = Math.max(whole[0], Math.min(low, whole[1] - width));
    if (width >= NARROWEST_MZ) this.zoomTo([start, start + width]);
  }

  #draw() {
    const { width, height } = this.#element.getBoundingClientRect();
    if (width === 0) return;
    const [low, high] = this.#zoom ?? this.#wholeRange();
    const [left, right, bottom] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
    const x = (mz) => left + ((mz - low) / (high - low)) * (right - left);
    this.#mzAt = (at) => low + ((at - left) / (right - left)) * (high - low);
    const zero = this.#library ? (MARGIN.top + bottom) / 2 : bottom;
    const visible = (peaks) => peaks.filter(({ mz }) => low <= mz && mz <= high);
    const half = (peaks, tip, name) => drawHalf(visible(peaks), { x, zero, tip, left, right }, name);

    this.#element.replaceChildren(
      half(this.#query, MARGIN.top, "query"),
      this.#library ? half(this.#library, bottom, "library") : "",
      svg("line", { class: "axis", x1: left, x2: right, y1: zero, y2: zero }),
      ...ticksOf(low, high, width / 110).map((mz) =>
        svg("text", { x: x(mz), y: height - 6, "text-anchor": "middle" }, mz)),
      svg("text", { x: 0, y: height - 6, "font-style": "italic" }, "m/z"),
    );
  }

  #brush(press) {
    const offset = this.#element.getBoundingClientRect().left;
    const span = (event) => [press.clientX - offset, event.clientX - offset].sort((a, b) => a - b);
    const brush = svg("rect", { class: "brush", height: "100%" });
    const dragging = new AbortController();
    const listen = (type, act) => window.addEventListener(type, act, { signal: dragging.signal });
    listen("pointermove", (event) => {
      const [from, to] = span(event);
      brush.setAttribute("x", from);
      brush.setAttribute("width", to - from);
      this.#element.append(brush);
    });
    const finish = (event) => {
      dragging.abort();
      brush.remove();
      const [from, to] = span(event);
      if (event.type === "pointerup" && to - from > 5) this.zoomTo([from, to].map(this.#mzAt));
    };
    listen("pointerup", finish);
    listen("pointercancel", finish);
  }
}

function drawHalf(peaks, { x, zero, tip, left, right }, name) {
  // Square roots, as in the score.
  const y = (share) => zero + (tip - zero) * Math.sqrt(share);
  const points = peaks.map((peak) => ({ ...peak, x: x(peak.mz), y: y(peak.intensity / peaks[0].intensity) }));
  const grid = [1, 0.25].flatMap((share) => [
    svg("line", { class: "grid", x1: left, x2: right, y1: y(share), y2: y(share) }),
    svg("text", { x: left - 6, y: y(share) + 4, "text-anchor": "end" }, `${share * 100}%`),
  ]);
  const explained = points.filter((point) => point.ion);
  const lines = [...points.filter((point) => !point.ion), ...explained].map((point) => {
    const ends = { x1: point.x, x2: point.x, y1: zero, y2: point.y };
    const hint = svg("title", {}, `m/z ${point.mz.toFixed(4)} ${point.ion ? nameOf(point.ion) : ""}`);
    return svg("line", { class: `peak ${point.ion?.series ?? ""}`, ...ends }, hint);
  });
  const shift = tip < zero ? -5 : 13;
  const caption = svg("text", { x: right, y: tip + shift, "text-anchor": "end" }, name);
  return svg("g", { class: name }, ...grid, ...lines, ...labelsOf(explained, shift), caption);
}

/** Higher peaks are labelled first; a label that would cover another steps outwards. */
function labelsOf(points, shift) {
  const placed = [];
  for (const { x, y, ion } of points) {
    const isBeside = (other) => Math.abs(other.x - x) > (nameOf(ion) + nameOf(other.ion)).length * 3.8;
    const isFree = (at) => placed.every((other) => isBeside(other) || Math.abs(other.y - at) > 11);
    const free = [0, 12, 24].map((step) => y + shift + step * Math.sign(shift)).find(isFree);
    if (free > 8) placed.push({ x, y: free, ion });
  }
  return placed.map(({ x, y, ion }) =>
    svg("text", { class: `ion ${ion.series}`, x, y, "text-anchor": "middle" }, nameOf(ion)));
}

const nameOf = (ion) => `${ion.series}${ion.number}${SUPERSCRIPTS[ion.charge]}`;

function rangeOf(peaks) {
  const low = peaks.reduce((least, peak) => Math.min(least, peak.mz), 200);
  const high = peaks.reduce((most, peak) => Math.max(most, peak.mz), 500);
  return [Math.max(0, low - 25), high + 40];
}

function ticksOf(low, high, most) {
  const decade = 10 ** Math.floor(Math.log10((high - low) / most));
  const step = [1, 2, 5, 10].map((n) => n * decade).find((each) => (high - low) / each <= most);
  const first = Math.ceil(low / step);
  const length = Math.floor(high / step) - first + 1;
  return Array.from({ length }, (_, i) => Number(((first + i) * step).toPrecision(10)));
}

/** The residues, with a flag at each bond whose b or y ion is among `peaks`. */
export function showSequence(element, residues, peaks) {
  const found = new Set(peaks.map(({ ion }) => ion && ion.series + ion.number));
  element.replaceChildren(...residues.map(({ letter, tags }, i) => {
    const residue = html("span", {}, letter, html("sup", {}, tags.join(" ")));
    residue.classList.toggle("cut-b", found.has(`b${i + 1}`));
    residue.classList.toggle("cut-y", found.has(`y${residues.length - i}`));
    return residue;
  }));
}
