// Saving a table as TSV, and the plot as SVG.

import { html, svg } from "./dom.js";

/** What the plot takes from the style sheet, which a saved file would lack. */
const PAINTS = ["fill", "stroke", "stroke-width", "paint-order", "font-size", "font-weight", "font-family"];
const CAPTION_FONT_SIZE = 13;
const LINE_HEIGHT = 18;
const PADDING = 4;

/** A spreadsheet would run a text as a formula if it began like one. */
export const inert = (text) => text?.replace(/\p{Cc}/gu, " ").replace(/(^|[,;])(?=[\s"]*[=+\-@])/g, "$1'");

export function cellOf(value) {
  const text = String(value ?? "").replace(/\p{Cc}/gu, " ");
  return text.startsWith('"') ? `"${text.replaceAll('"', '""')}"` : text;
}

export const saveTable = (name, lines) => save(name, "text/tab-separated-values", [...lines]);

/** The caption goes into the picture, so that it never travels without its verdict. It has a text for each line. */
export function downloadPlot(plot, caption) {
  const copy = plot.cloneNode(true);
  const copies = copy.querySelectorAll("*");
  plot.querySelectorAll("*").forEach((element, i) => {
    const style = getComputedStyle(element);
    for (const name of PAINTS) copies[i].setAttribute(name, style.getPropertyValue(name));
  });
  const { width, height } = plot.getBoundingClientRect();
  const card = getComputedStyle(plot.parentElement);
  const lines = caption.flatMap((text) => wrapped(text, width - 2 * PADDING));
  const top = lines.length * LINE_HEIGHT + PADDING;
  const font = { fill: card.color, "font-family": "sans-serif", "font-size": CAPTION_FONT_SIZE };
  const picture = svg("svg", { width, height: height + top },
    svg("rect", { width: "100%", height: "100%", fill: card.backgroundColor }),
    ...lines.map((line, i) => svg("text", { x: PADDING, y: (i + 1) * LINE_HEIGHT, ...font }, line)),
    svg("g", { transform: `translate(0 ${top})` }, ...copy.children));
  save("spectrum.svg", "image/svg+xml", [new XMLSerializer().serializeToString(picture)]);
}

/** SVG breaks no lines by itself. */
function wrapped(text, width) {
  const ruler = new OffscreenCanvas(1, 1).getContext("2d");
  ruler.font = `${CAPTION_FONT_SIZE}px sans-serif`;
  const lines = [""];
  for (const letter of text.replace(/\p{Cc}/gu, " ")) {
    if (ruler.measureText(lines.at(-1) + letter).width > width) lines.push("");
    lines[lines.length - 1] += letter;
  }
  return lines;
}

function save(name, type, parts) {
  const link = html("a", { download: name, href: URL.createObjectURL(new Blob(parts, { type })) });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
