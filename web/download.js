// Saving a table as TSV, and the plot as SVG.

import { html, svg } from "./dom.js";

/** What the plot takes from the style sheet, which a saved file would lack. */
const PAINTS = ["fill", "stroke", "stroke-width", "paint-order", "font-size", "font-weight", "font-family"];
const CAPTION_HEIGHT = 24;

/** A spreadsheet would run a text as a formula if it began like one. */
export const inert = (text) => text?.replace(/\p{Cc}/gu, " ").replace(/(^|[,;])(?=[\s"]*[=+\-@])/g, "$1'");

export function cellOf(value) {
  const text = String(value ?? "").replace(/\p{Cc}/gu, " ");
  return text.startsWith('"') ? `"${text.replaceAll('"', '""')}"` : text;
}

export const saveTable = (name, lines) => save(name, "text/tab-separated-values", [...lines]);

/** The caption goes into the picture, so that it never travels without its verdict. */
export function downloadPlot(plot, caption) {
  const copy = plot.cloneNode(true);
  const copies = copy.querySelectorAll("*");
  plot.querySelectorAll("*").forEach((element, i) => {
    const style = getComputedStyle(element);
    for (const name of PAINTS) copies[i].setAttribute(name, style.getPropertyValue(name));
  });
  const { width, height } = plot.getBoundingClientRect();
  const card = getComputedStyle(plot.parentElement);
  const picture = svg("svg", { width, height: height + CAPTION_HEIGHT },
    svg("rect", { width: "100%", height: "100%", fill: card.backgroundColor }),
    svg("text", { x: 4, y: 17, fill: card.color, "font-family": "sans-serif", "font-size": 13 }, cellOf(caption)),
    svg("g", { transform: `translate(0 ${CAPTION_HEIGHT})` }, ...copy.children));
  save("spectrum.svg", "image/svg+xml", [new XMLSerializer().serializeToString(picture)]);
}

function save(name, type, parts) {
  const link = html("a", { download: name, href: URL.createObjectURL(new Blob(parts, { type })) });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
