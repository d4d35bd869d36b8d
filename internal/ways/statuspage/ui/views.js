// Turns the API's answers into elements. Only an answer that leaves nothing to worry about is green.

import { count, html, idLink, notice, queryLink, table, terms } from "./dom.js";

const cutOff = "The gateway that serves this page is cut off from most of the fleet, so this holds only for its own side.";

export const cutOffNotice = () => notice("bad", "Cut off", cutOff);

const gatewayTable = (gateways) => table(["Id", "Address"], gateways.map(({ id, address }) => [idLink(id), address]));

const states = { suspect: "not answering", left: "stopped", silent: "silent" };
const clock = new Intl.DateTimeFormat(undefined, { weekday: "short", hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" });

export const darkTable = (members) => table(["Id", "State"], members.map(({ gateway, state, reason, since }) => [
  html("span", {}, idLink(gateway.id), html("div", { class: "name" }, gateway.name ?? gateway.address)),
  html("span", {}, `${states[reason ?? state] ?? reason} since`, html("div", {}, clock.format(since))),
]));

// remarks are what any answer may carry besides its outcome.
function remarks({ partitioned, hint, suggestion, silent = [], conflict = [] }, vanished = []) {
  const parts = [];
  if (partitioned) parts.push(cutOffNotice());
  if (conflict.length) parts.push(notice("bad", "Two gateways use one id", "Either may be the copy."), gatewayTable(conflict));
  if (hint) parts.push(html("p", {}, hint));
  if (suggestion) parts.push(html("p", { class: "suggestion" }, "Ask for ", queryLink(suggestion), " instead"));
  if (silent.length) parts.push(notice("bad", `${count(silent.length, "gateway")} went silent`), gatewayTable(silent));
  if (vanished.length) {
    parts.push(notice("bad", `${count(vanished.length, "gateway")} dropped out since you first asked`), gatewayTable(vanished));
  }
  return parts;
}

function refusal({ status, reason }) {
  if (status === "retry") return notice("warn", "No sure answer yet", `Cause: ${reason}.`);
  if (status !== "not_found") return notice("bad", "Cannot ask that", reason);
  return notice("bad", "Not found",
    "No gateway with that id is reachable from here. It may be cut off, so do not take it for switched off.");
}

export const profileTerms = ({ name, ports = {}, tags = [] }) => [
  ["Name", name],
  ["Ports", Object.entries(ports).map(([service, port]) => `${service} ${port}`).join(", ")],
  ["Tags", tags.join(", ")],
];

export const conditionTerms = ({ version, reach, keys }) => [
  ["Version", version],
  ["Reaches", `about ${count(reach.now, "gateway")}, of ${reach.before.toLocaleString("en")} within the last day`],
  ["Keys", html("span", { class: "mono" }, keys.join(", "))],
];

export const warningNotice = ({ code, explanation, next_step: nextStep }) =>
  notice(code === "partitioned" ? "bad" : "warn", explanation, nextStep, `Code: ${code}`);

// stateOf returns the tone and the words for a gateway's own or far status.
export function stateOf({ joined, stable, warnings }) {
  if (!joined) return ["bad", "Not joined"];
  if (warnings.some(({ code }) => code === "partitioned")) return ["bad", "Cut off"];
  if (warnings.length) return ["warn", "Needs attention"];
  return stable ? ["good", "Healthy"] : ["warn", "Repairing"];
}

const gatewayTerms = (gateway) => [
  ["Id", html("span", { class: "mono" }, gateway.id)],
  ["Address", html("span", { class: "mono" }, gateway.address)],
  ...profileTerms(gateway),
];

export function lookupView(answer) {
  if (answer.status !== "found") return [refusal(answer), ...remarks(answer)];
  const { gateway, hops, path = [] } = answer;
  return [notice(answer.conflict ? "warn" : "good", "Found"), ...remarks(answer), html("dl", {}, ...terms([
    ...gatewayTerms(gateway),
    ["Hops", `${hops}`],
    ["Path", path.length ? html("ol", {}, ...path.map((id) => html("li", {}, idLink(id)))) : ""],
  ])), html("p", { class: "suggestion" }, queryLink(`status ${gateway.id}`, "Show its status"))];
}

export function conditionView(answer) {
  if (answer.status !== "found") return lookupView(answer);
  return [notice(...stateOf(answer)), ...answer.warnings.map(warningNotice), html("dl", {}, ...terms([
    ...gatewayTerms(answer.gateway), ...conditionTerms(answer), ["Neighbors", `${answer.neighbors}`],
  ]))];
}

export function rangeView(answer, vanished) {
  const { status, gateways = [], silent = [], next, partitioned } = answer;
  const total = count(gateways.length, "gateway");
  const list = gateways.length ? [gatewayTable(gateways)] : [];
  if (status !== "complete") {
    return [refusal(answer), ...remarks(answer),
      ...list.length ? [html("p", {}, `${total} confirmed so far. There may be more.`)] : [], ...list];
  }
  const lacking = silent.length + vanished.length > 0 || answer.conflict;
  const tone = lacking || partitioned || gateways.length === 0 ? "warn" : "good";
  const title = gateways.length === 0 && !next ? "No gateway is reachable from here"
    : `${next ? "The first " : ""}${total} reachable from here`;
  return [notice(tone, title, "One that is off or cut off is not listed."), ...remarks(answer, vanished),
    ...lacking && list.length ? [html("h3", {}, "Reachable")] : [], ...list];
}

// followedView is a range as its watch has it. The answer that came before may know of more that are silent.
export function followedView(follower, { silent = [], hint, suggestion }) {
  const twins = follower.inState("up").flatMap(({ conflict = [] }) => conflict);
  const lacking = follower.inState("suspect", "dark");
  const [headline, ...rest] = rangeView({
    status: "complete", next: null, conflict: twins.length ? twins : undefined, hint, suggestion, partitioned: follower.partitioned,
    gateways: follower.inState("up").map(({ gateway }) => gateway), silent: silent.filter(({ id }) => !follower.members.has(id)),
  }, []);
  if (!lacking.length) return [headline, ...rest];
  headline.classList.replace("good", "warn");
  return [headline, notice("bad", `${count(lacking.length, "gateway")} dark or not answering`), darkTable(lacking),
    ...follower.inState("up").length ? [html("h3", {}, "Reachable")] : [], ...rest];
}

export const moreProblem = (text) => notice("bad", "Could not get the next page", text);
