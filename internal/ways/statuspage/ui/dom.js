// Builders for elements. Children are nodes or strings, and strings stay text.

export const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const notice = (tone, title, ...paragraphs) =>
  html("div", { class: `notice ${tone}` },
    html("strong", {}, title), ...paragraphs.map((text) => html("p", {}, text)));

// terms turns [name, value] pairs into the inside of a <dl>, leaving out empty values.
export const terms = (pairs) =>
  pairs.filter(([, value]) => value !== undefined && value !== "")
    .flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]);

export const tableRow = (cells, tag = "td") => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));

export const table = (headings, rows) =>
  html("table", {},
    html("thead", {}, tableRow(headings, "th")),
    html("tbody", {}, ...rows.map((cells) => tableRow(cells))));

export const queryLink = (query, text) =>
  html("a", { href: `#${encodeURIComponent(query)}`, class: text ? "" : "mono" }, text ?? query);

export const idLink = (id) => queryLink(id);

export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

const shown = new WeakMap();

// redrawIfChanged spares a node whose data is the same, so polling keeps focus and selection.
export function redrawIfChanged(node, data, draw) {
  const key = JSON.stringify(data);
  if (shown.get(node) === key) return;
  shown.set(node, key);
  node.replaceChildren(...draw(data));
}
