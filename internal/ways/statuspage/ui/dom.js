// Builders for elements. Children are nodes or strings, and strings stay text.

import { focusedIn, focusOn, isPressed } from "./focus.js";
import { linkTo, readLink } from "./link.js";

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

// A name may hold characters that turn the text beside it around. The second form is for where there can be no element.
export const apart = (name) => html("bdi", {}, name);
export const apartInText = (name) => `\u2068${name.replace(/[\u2066-\u2069]/g, "")}\u2069`;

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

// A link keeps the layout that is on show, unless it is given one.
export const queryLink = (query, { layout = readLink().layout, ...attributes }, ...children) =>
  html("a", { href: linkTo(query, layout), ...attributes }, ...children);

export const idLink = (id) => queryLink(id, { class: "mono" }, id);

export const figure = new Intl.NumberFormat("en").format;

export const count = (number, noun) => `${figure(number)} ${noun}${number === 1 ? "" : "s"}`;

const title = { summary: "", gateway: "", product: "Fernmoor" };

export function showTitle(parts) {
  const text = Object.values(Object.assign(title, parts)).filter(Boolean).join(" · ");
  if (document.title !== text) document.title = text;
}

// patch gives a node some children, and keeps the elements that it can, so that a large picture is quick to redraw.
function patch(node, children) {
  const old = [...node.childNodes];
  children.forEach((child, i) => {
    if (i >= old.length) node.append(child);
    else if (old[i].nodeName !== child.nodeName || child.nodeType !== Node.ELEMENT_NODE) {
      if (!old[i].isEqualNode(child)) old[i].replaceWith(child);
    } else if (!old[i].isEqualNode(child)) {
      for (const name of old[i].getAttributeNames()) if (!child.hasAttribute(name)) old[i].removeAttribute(name);
      for (const { name, value } of child.attributes) if (old[i].getAttribute(name) !== value) old[i].setAttribute(name, value);
      patch(old[i], [...child.childNodes]);
    }
  });
  for (const spare of old.slice(children.length)) spare.remove();
}

const shown = new WeakMap();

// redrawIfChanged spares a node whose data is the same, and for a moment one that is being tapped. It is called again at each tick.
export function redrawIfChanged(node, data, draw) {
  const key = JSON.stringify(data);
  if (shown.get(node) === key || isPressed(node)) return;
  shown.set(node, key);
  const focus = focusedIn(node);
  patch(node, [...html("div", {}, ...draw(data)).childNodes]);
  focusOn(node, focus);
}
