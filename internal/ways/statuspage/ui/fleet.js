// Counts the fleet's gateways, and names those that differ. That is much work for the fleet, so it is done only when asked.

import { getLines, widest } from "./api.js";
import { clock } from "./dates.js";
import { apart, byId, count, figure, html, idLink, notice, table } from "./dom.js";
import { isLeaf } from "./own.js";
import { leafCannot } from "./views.js";

const mostNamed = 10;

const show = (...nodes) => byId("fleet-counts").replaceChildren(...nodes);

const named = (ids = []) => html("span", {},
  ...ids.slice(0, mostNamed).map((id) => html("div", {}, idLink(id))),
  ids.length > mostNamed ? `and ${figure(ids.length - mostNamed)} more` : "");

const row = (what, ids, number = ids.length) => [apart(what), figure(number), named(ids)];
const rowIfAny = (what, ids) => (ids.length ? [row(what, ids)] : []);
const rowsOf = (kind, groups = []) => groups.map((group) => row(`${kind}${group.value}`, group.ids, group.count));

// While an authority is being replaced, gateways differ in how many they trust.
function trustRows(gateways) {
  const idsOf = (several) => gateways.filter(({ trusts = [] }) => trusts.length > 1 === several).map(({ id }) => id);
  const [one, several] = [idsOf(false), idsOf(true)];
  return one.length && several.length ? [row("Trust one authority", one), row("Trust several", several)] : [];
}

const healthRows = (report, gateways) => [
  ...rowsOf("Version ", report.versions), ...rowsOf("Issuer ", report.issuers), ...trustRows(gateways),
  ...rowsOf("Settings ", report.settings), ...rowsOf("Warning ", report.warnings),
  ...rowIfAny("Did not answer", report.unanswered), ...rowIfAny("Gone silent", report.silent),
];

const tagRows = ({ tag, values, without }) => [...rowsOf(`${tag}=`, values), ...rowIfAny(`Without ${tag}`, without)];

function showReport(report, gateways) {
  if (report.answered === undefined) return show(notice("bad", "The gateways were not counted", report.reason));
  const doubt = report.reason ?? (report.partitioned && "this gateway may be cut off from a part of the fleet");
  return show(
    ...doubt ? [notice("warn", "These counts may lack some gateways", doubt)] : [],
    html("p", {}, `${count(report.answered, "gateway")} had answered at ${clock(Date.now())}.`),
    table(["What", "Count", "Which"], report.tag ? tagRows(report) : healthRows(report, gateways)));
}

async function countFleet(by) {
  if (isLeaf() && !by) return show(leafCannot("count the fleet, except by a tag"));
  const gateways = [];
  const lines = by ? getLines("v1/health/tags", { prefix: widest(), by }) : getLines("v1/health", { prefix: widest() });
  for await (const line of lines) {
    if (line.status !== "working") return showReport(line, gateways);
    gateways.push(...line.gateways ?? []);
    show(html("p", { class: "muted" }, `${figure(line.answered)} have answered so far.`));
  }
  throw new Error("the survey has no report");
}

byId("fleet-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  byId("fleet-count").disabled = true;
  try {
    await countFleet(byId("fleet-tag").value.trim());
  } catch {
    show(notice("bad", "The gateways were not counted", "The agent has stopped answering. Try again."));
  }
  byId("fleet-count").disabled = false;
});
