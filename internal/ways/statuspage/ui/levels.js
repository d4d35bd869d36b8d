// Draws the neighbors: one row a level, one column a gateway, in id order.

import { svg } from "./dom.js";

const width = 340;
const labelWidth = 52;
const rowHeight = 20;

// walk returns the neighbors at one level on one side, given nearest first:
// those that share `level` bits, until both values of the next bit have been seen.
function walk(side, level) {
  const passed = [];
  const nextBits = new Set();
  for (const neighbor of side.filter((n) => n.level >= level)) {
    passed.push(neighbor);
    if (nextBits.add(neighbor.level > level).size === 2) break;
  }
  return passed;
}

export function drawLevels({ id, neighbors }) {
  if (neighbors.length === 0) return [];
  const left = neighbors.filter((n) => n.id < id).reverse();
  const right = neighbors.filter((n) => n.id >= id);
  const columns = [...neighbors.map((n) => n.id), id].sort();
  const step = (width - labelWidth) / columns.length;
  const x = (gatewayId) => labelWidth + step * (columns.indexOf(gatewayId) + 0.5);
  const radius = Math.max(1.5, Math.min(5, step * 0.42));
  const top = Math.max(...neighbors.map((n) => n.level));

  const picture = svg("svg", {
    viewBox: `0 0 ${width} ${(top + 1) * rowHeight}`,
    role: "img",
    "aria-label": `Neighbors on levels 0 to ${top}. The list below names them.`,
  });
  for (let level = 0; level <= top; level++) {
    const y = (top - level + 0.5) * rowHeight;
    const members = [...walk(left, level), ...walk(right, level)];
    const xs = [x(id), ...members.map((n) => x(n.id))];
    picture.append(svg("g", {},
      svg("text", { x: 0, y }, `level ${level}`),
      svg("line", { class: "track", x1: labelWidth, x2: width, y1: y, y2: y }),
      svg("line", { class: "reach", x1: Math.min(...xs), x2: Math.max(...xs), y1: y, y2: y }),
      ...members.map((n) => svg("circle", { cx: x(n.id), cy: y, r: radius }, svg("title", {}, n.id))),
      svg("rect", { class: "self", x: x(id) - 1.5, y: y - rowHeight / 2, width: 3, height: rowHeight })));
  }
  return [picture];
}
