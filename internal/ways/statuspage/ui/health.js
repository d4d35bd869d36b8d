// Shows one status snapshot: identity, trouble, neighbors and budget use.

import { apart, apartInText, byId, count, idLink, redrawIfChanged, showTitle, table, terms } from "./dom.js";
import { drawLevels } from "./levels.js";
import { noteOwn } from "./own.js";
import { conditionTerms, profileTerms, roleTerms, stateOf, warningNotice } from "./views.js";

let previous;

export function showHealth(tone, text) {
  byId("health").className = `badge ${tone}`;
  if (byId("health").textContent !== text) byId("health").textContent = text;
}

export function showStatus(status) {
  noteOwn(status);
  showTitle({ gateway: status.name ? apartInText(status.name) : status.id });
  redrawIfChanged(byId("self-id"), status.id, (id) => [id]);
  redrawIfChanged(byId("self-about"), [status.name, status.address], ([name, address]) => [...name ? [apart(name), " · "] : [], address]);
  redrawIfChanged(byId("troubles"), status.warnings, (warnings) => warnings.map(warningNotice));
  showHealth(...stateOf(status));
  showFacts(status);
  showNeighbors(status);
  showBudget(status);
}

const reloadTerms = ({ error, waiting, needs_restart: needsRestart, overridden } = {}) => [
  ["Cannot reload", error], ["Needs a reload", waiting?.join(", ")], ["Needs a restart", needsRestart?.join(", ")], ["Overridden", overridden?.join(", ")],
];

function showFacts({ network, name, ports, tags, version, reach, keys, issuer, serial, settings, reload, temporary, lost, leaf, host }) {
  const shown = { network, name, ports, tags, version, reach, keys, issuer, serial, settings, reload, temporary, lost, leaf, host };
  redrawIfChanged(byId("about"), shown, (facts) => terms([
    ["Network", network], ...profileTerms(facts), ...conditionTerms(facts), ...reloadTerms(reload), ...roleTerms(facts),
    ["In repair", count(temporary, "temporary pointer")],
    ["Lost", count(lost, "silent neighbor")],
  ]));
}

function showNeighbors(status) {
  const neighbors = status.neighbors.map(({ id, address, level }) => ({ id, address, level }));
  byId("neighbor-count").textContent = neighbors.length;
  redrawIfChanged(byId("levels"), { id: status.id, neighbors }, drawLevels);
  const rows = status.neighbors.map((n) => [n.id, n.address, `${n.level}`, `${Math.round(n.round_trip_ms)}`]);
  redrawIfChanged(byId("neighbor-list"), rows, () =>
    [table(["Id", "Address", "Level", "ms"], rows.map(([id, ...cells]) => [idLink(id), ...cells]))]);
}

const traffic = ({ datagrams, bytes }) => `${count(datagrams, "datagram")}, ${count(bytes, "byte")}`;

function showBudget({ budget, sent, received }) {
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
    ["Sent", traffic(sent)],
    ["Received", traffic(received)],
  ]));
  previous = now;
}
