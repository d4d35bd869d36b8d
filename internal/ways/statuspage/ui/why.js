// What the fleet knows of a gateway's absence. Evidence and guesses have headings of their own.

import { clock } from "./dates.js";
import { apart, figure, html, idLink, notice, queryLink, table, terms } from "./dom.js";
import { conflictNotices, cutOffNotice, refusal, warningNotice } from "./views.js";

const inWords = (code) => code[0].toUpperCase() + code.slice(1).replaceAll("_", " ");

function headline({ state, cause, cause_of: causeOf, summary, warnings }) {
  if (state === "running") return notice(warnings.length ? "warn" : "good", "Running", summary);
  const scope = causeOf === "last_known_run" ? " (of its last known run)" : "";
  if (cause !== "unknown") return notice("bad", `Cause: ${inWords(cause).toLowerCase()}${scope}`, summary);
  return notice("warn", state === "never_seen" ? "Never seen" : "Cause not known", summary);
}

function evidenceRow({ time, by, address, claim, text }) {
  const source = [...address ? [html("div", {}, `From ${address}`)] : [], ...by ? [html("div", {}, "Heard by ", idLink(by))] : []];
  return [
    time ? clock(time) : "Undated",
    html("span", { class: "words" }, ...claim ? [html("strong", {}, "Only a claim: ")] : [], text, html("div", { class: "name muted" }, ...source)),
  ];
}

function feederRow({ running, dark, with_it: withIt, undated, silent_since: silentSince, complete }) {
  const others = `Others on its feeder: ${figure(running)} running, ${figure(dark)} dark${complete ? "" : ", and some may be missing"}.`;
  const together = dark ? ` Fell silent with it: ${figure(withIt)}${undated ? `, and perhaps ${figure(undated)} more` : ""}.` : "";
  const later = silentSince ? ` Outlived it, and then fell silent: ${figure(silentSince)}.` : "";
  return ["Now", html("span", { class: "words" }, others, together, later)];
}

const evidenceTable = (rows) => (rows.length ? [html("div", { class: "evidence" }, table(["When", "What was seen"], rows))] : []);

// whyLink goes with a lookup's answer.
export const whyLink = ({ status, conflict }, id) => (id && ["not_found", "retry"].includes(status) && !conflict
  ? [html("p", { class: "suggestion" }, queryLink(`why ${id}`, {}, "Why is it not found?"))] : []);

// lastWordView is for a gateway that was dark before it was watched, of which others may know more.
export const lastWordView = ({ state, summary, evidence = [] } = {}) => (["dark", "never_seen"].includes(state) ? [
  html("h3", {}, "What the fleet knows of it"), html("p", {}, summary),
  ...evidenceTable(evidence.filter(({ kind }) => kind !== "outage").map(evidenceRow)),
] : []);

export function whyView(answer) {
  if (!answer.state) return [refusal(answer)];
  if (answer.conflict) return conflictNotices(answer.conflict);
  const { gateway, evidence, feeder, guesses, warnings, asked, answered, partitioned } = answer;
  const rows = [...evidence.map(evidenceRow), ...feeder ? [feederRow(feeder)] : []];
  return [
    headline(answer), ...partitioned ? [cutOffNotice()] : [],
    html("dl", {}, ...terms([["Id", idLink(gateway.id)], ["Name", gateway.name && apart(gateway.name)], ["Address", gateway.address]])),
    ...rows.length ? [html("h3", {}, "Evidence"), ...evidenceTable(rows)] : [],
    ...guesses.length ? [html("h3", {}, "Guesses, which are not proved")] : [],
    ...guesses.map(({ cause, reason }) => html("p", {}, html("strong", {}, `${inWords(cause)}? `), reason)),
    ...warnings.length ? [html("h3", {}, "Its last warnings"), ...warnings.map(warningNotice)] : [],
    ...asked ? [html("p", { class: "muted" }, `Of ${figure(asked)} gateways that were asked, ${figure(answered)} told what they remember.`)] : [],
  ];
}
