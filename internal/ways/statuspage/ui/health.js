// Shows one status snapshot: identity, trouble, neighbors and budget use.

import { byId, count, idLink, notice, redrawIfChanged, table, terms } from "./dom.js";
import { drawLevels } from "./levels.js";

let previous;

export function showHealth(tone, text) {
  byId("health").className = `badge ${tone}`;
  if (byId("health").textContent !== text) byId("health").textContent = text;
}

export function showTroubles(troubles) {
  redrawIfChanged(byId("troubles"), troubles, () =>
    troubles.map(({ tone, title, text }) => notice(tone, title, text)));
}

export function showStatus(status) {
  document.title = `${status.name || status.id} · Fernmoor`;
  redrawIfChanged(byId("self-id"), status.id, (id) => [id]);
  redrawIfChanged(byId("self-about"), [status.name, status.address], (parts) => [parts.filter(Boolean).join(" · ")]);
  const warnings = status.warnings ?? [];
  showTroubles(warnings.map((warning) => ({ tone: "warn", title: warning.explanation, text: warning.next_step })));
  if (!status.joined) showHealth("bad", "Not joined");
  else if (warnings.length) showHealth("warn", "Needs attention");
  else if (!status.stable) showHealth("warn", "Repairing");
  else showHealth("good", "Healthy");
  showNeighbors(status);
  showBudget(status);
}

function showNeighbors(status) {
  const neighbors = status.neighbors.map(({ id, address, level }) => ({ id, address, level }));
  byId("neighbor-count").textContent = neighbors.length;
  redrawIfChanged(byId("levels"), { id: status.id, neighbors }, drawLevels);
  redrawIfChanged(byId("neighbor-list"), neighbors, () =>
    [table(["Id", "Address", "Level"], neighbors.map((n) => [idLink(n.id), n.address, `${n.level}`]))]);
}

function showBudget({ budget, sent, temporary }) {
  const now = { ms: performance.now(), ...sent };
  const perSecond = (key) => (now[key] - previous[key]) * 1000 / (now.ms - previous.ms);
  const measured = previous !== undefined && now.datagrams >= previous.datagrams; // else it has restarted
  const allowed = budget.datagrams * 1000 / budget.round_ms;

  byId("use-now").value = measured ? perSecond("datagrams") / allowed : 0;
  byId("use-now-text").textContent = measured
    ? `${Math.round(perSecond("datagrams"))} of ${Math.round(allowed)} datagrams a second`
    : "measuring…";
  byId("use-peak").value = budget.peak / budget.datagrams;
  byId("use-peak-text").textContent = `${budget.peak} of ${budget.datagrams} in ${budget.round_ms} ms`;
  byId("facts").replaceChildren(...terms([
    ["Sending", measured ? `${count(Math.round(perSecond("bytes")), "byte")} a second` : "measuring…"],
    ["Since start", `${count(sent.datagrams, "datagram")}, ${count(sent.bytes, "byte")}`],
    ["In repair", count(temporary, "temporary pointer")],
  ]));
  previous = now;
}
