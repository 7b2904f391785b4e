// Building the page. Text from files and labs only ever becomes text nodes, never markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Marks one of an element's children as the chosen one. */
export function markCurrent(parent, place) {
  [...parent.children].forEach((child, i) => child.setAttribute("aria-current", i === place));
}

export const grouped = (number) => number.toLocaleString("en");

export const counted = (number, one, many = `${one}s`) =>
  `${grouped(number)} ${number === 1 ? one : many}`;
