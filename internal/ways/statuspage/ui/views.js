// Turns the API's answers into elements. Only an answer that leaves nothing to worry about is green.

import { widest, widestBits } from "./api.js";
import { retireButton, undoButton } from "./change.js";
import { clock, dateOf } from "./dates.js";
import { apart, count, html, idLink, notice, queryLink, table, terms } from "./dom.js";
import { inOrder } from "./follow.js";
import { isLeaf, lacksHosts } from "./own.js";

const cutOff = "The gateway that serves this page is cut off from most of the fleet, so this holds only for its own side. "
  + "Or no site of hosts can be sure which leaves are off.";

export const cutOffNotice = () => (lacksHosts()
  ? notice("bad", "No host answers", "The gateway that serves this page reaches no host, so a gateway that it does not find may be running.")
  : notice("bad", "Cut off", cutOff));

export const leafCannot = (what) => notice("warn", `A leaf cannot ${what}`, "This page is a leaf's. Use that of a control center, or of another gateway that is no leaf.");

export const leafAgeNote = () => html("p", { class: "muted" },
  "A leaf that dies with no goodbye shows as reachable until its keep-alive is overdue by 15 s. To call one now, look up its id.");

const gatewayTable = (gateways) => table(["Id", "Address"], gateways.map(({ id, address }) => [idLink(id), address || "not known"]));

// Of the gateways that run, only such a leaf has no address.
const addressWords = (address) => address || "None: a leaf behind NAT";

const twinWords = "Two gateways use this id";

const deaths = { left: "Stopped", power: "Lost power", silent: "Went silent" };

const deathWords = (death) => `${deaths[death.reason] ?? "Went dark"} ${dateOf(death)}`;

// first is what was seen before a gap in the watching, or before a cut that may have hidden the gateway.
function darkWords({ first, never_seen: neverSeen, ...death }) {
  if (neverSeen) return `${deathWords(death)}. It was already dark when first watched here.`;
  if (!first) return deathWords(death);
  return `${deathWords(first)}. It may have run unseen since then, and gone dark as late as ${clock(death.time)}.`;
}

const unorderedWords = "It was retired, but no clock shows that this came last. Retire it again if it is gone for good.";

const retiredWords = ({ retired_at: at }) => (at ? `Retired at ${clock(at)}` : "Retired");

export function stateWords(gateway) {
  if (gateway.state === "up") return gateway.twin ? twinWords : addressWords(gateway.address);
  if (gateway.state === "suspect") return `Stopped answering ${dateOf(gateway)}`;
  if (gateway.order_unknown) return `${darkWords(gateway).replace(/\.$/, "")}. ${unorderedWords}`;
  return gateway.state === "retired" ? `${retiredWords(gateway)}. ${darkWords(gateway)}` : darkWords(gateway);
}

// stateTable lists gateways of a picture.
export const stateTable = (gateways) => table(["Gateway", gateways[0].state === "up" ? "Address" : "State"], gateways.map((gateway) => [
  html("span", {}, idLink(gateway.id), html("div", { class: "name" }, gateway.name ?? ""),
    ...gateway.state !== "up" && gateway.address ? [html("div", { class: "name muted" }, `Last at ${gateway.address}`)] : []),
  html("span", { class: gateway.state === "up" ? "" : "words" }, stateWords(gateway)),
]));

// A picture has no address for a gateway that was dark before the watching began, but its neighbors may.
const withAddress = (gateway, silent = []) => ({ ...gateway, address: gateway.address || silent.find(({ id }) => id === gateway.id)?.address });

export const twinNotice = () => notice("bad", "Two gateways use one id", "Either may be the copy. If one has lost power or been killed, this shows for up to 30 s more.");

export const conflictNotices = (conflict) => (conflict.length ? [twinNotice(), gatewayTable(conflict)] : []);

const conflictOf = (gateways) => gateways.filter(({ twin }) => twin).flatMap(({ id, address, twin }) => [{ id, address }, { id, address: twin }]);

export const twinNotices = (gateways) => conflictNotices(conflictOf(gateways));

// advice is for a question that may not be the one that was meant. The verb is how it began.
export const advice = ({ hint, suggestion }, verb = "") => [
  ...hint ? [html("p", {}, hint)] : [],
  ...suggestion ? [html("p", { class: "suggestion" }, "Ask for ", queryLink(verb + suggestion, { class: "mono" }, suggestion), " instead")] : [],
];

// remarks are what any answer may carry besides its outcome.
function remarks(answer, vanished = [], verb = "") {
  const { partitioned, silent = [], conflict = [] } = answer;
  const parts = [...partitioned ? [cutOffNotice()] : [], ...conflictNotices(conflict), ...advice(answer, verb)];
  if (silent.length) parts.push(notice("bad", `${count(silent.length, "gateway")} went silent`), gatewayTable(silent));
  if (vanished.length) {
    parts.push(notice("bad", `${count(vanished.length, "gateway")} dropped out since you first asked`), gatewayTable(vanished));
  }
  return parts;
}

export function refusal({ status, reason }) {
  if (status === "streaming") return notice("warn", "Still asking");
  if (status === "retry") return notice("warn", "No sure answer yet", `Cause: ${reason}.`);
  if (status !== "not_found") return notice("bad", "Cannot ask that", reason);
  return notice("bad", "Not found",
    "No gateway with that id is reachable from here. It may be cut off, so do not take it for switched off.");
}

export const profileTerms = ({ name, ports = {}, tags = [] }) => [
  ["Name", name],
  ["Ports", Object.entries(ports).map(([service, port]) => `${service} ${port}`).join(", ")],
  ["Tags", tags.length ? html("span", {}, ...tags.flatMap((tag) => [", ", apart(tag)]).slice(1)) : ""],
];

export const conditionTerms = ({ version, reach, keys, issuer, serial, settings }) => [
  ["Version", version],
  ["Reaches", reach.now ? `about ${count(reach.now, "gateway")}, of the ${reach.before.toLocaleString("en")} that it expects` : ""],
  ["Keys", html("span", { class: "mono" }, keys.join(", "))],
  ["Issuer", issuer && apart(issuer)],
  ["Serial", serial && html("span", { class: "mono" }, serial)],
  ["Settings", settings && html("span", { class: "mono" }, settings)],
];

const idLinks = (gateways = []) => (gateways.length ? html("span", {}, ...gateways.map(({ id }) => html("div", {}, idLink(id)))) : "");

const megabytes = (bytes) => `${Number((bytes / 1e6).toFixed(2))} MB`;

// roleTerms are what only the status of a leaf or of a host has.
export const roleTerms = ({ leaf, host }) => [
  ...leaf ? [
    ["Leaf", `A keep-alive every ${leaf.keepalive_ms / 1000} s`], ["Hosts", idLinks(leaf.hosts ?? []) || "None answers"],
    ["Data", `${megabytes(leaf.used_bytes)} in this run`], ["Plan", leaf.monthly_bytes ? `${megabytes(leaf.monthly_bytes)} a month` : ""],
  ] : [],
  ...host ? [
    ["Host", `${count(host.leases, "lease")}; ${host.listening ? "listening" : "not yet sure which leaves are off"}`],
    ["Kept out", idLinks(host.kept_out)],
  ] : [],
];

export const warningNotice = ({ code, explanation, next_step: nextStep }) =>
  notice(code === "partitioned" ? "bad" : "warn", explanation, nextStep, `Code: ${code}`);

// stateOf returns the tone and the words for a gateway's own or far status.
export function stateOf({ joined, stable, warnings, leaf }) {
  if (!joined) return ["bad", "Not joined"];
  if (warnings.some(({ code }) => code === "partitioned")) return ["bad", "Cut off"];
  if (lacksHosts({ warnings, leaf })) return ["bad", "No host"];
  if (warnings.length) return ["warn", "Needs attention"];
  return stable ? ["good", "Healthy"] : ["warn", "Repairing"];
}

const gatewayTerms = (gateway) => [
  ["Id", html("span", { class: "mono" }, gateway.id)],
  ["Address", html("span", { class: gateway.address ? "mono" : "" }, addressWords(gateway.address))],
  ...profileTerms(gateway),
];

// dark is the gateway as a picture has it, if it is dark or retired.
export function lookupView(answer, dark, verb) {
  if (answer.status === "not_found" && dark) {
    const change = dark.state === "retired" ? undoButton([dark], "Undo its retirement…")
      : retireButton([dark], "Retire it from the picture…");
    return [refusal(answer), ...remarks({ ...answer, silent: [] }), stateTable([withAddress(dark, answer.silent)]), change];
  }
  if (answer.conflict) return remarks(answer);
  if (answer.status !== "found") return [refusal(answer), ...remarks(answer, [], verb)];
  const { gateway, hops, path = [] } = answer;
  return [notice("good", "Found"), ...remarks(answer), html("dl", {}, ...terms([
    ...gatewayTerms(gateway),
    ["Role", answer.leaves ? "Leaf" : ""],
    ["Hops", `${hops}`],
    ["Path", path.length ? html("ol", {}, ...path.map((id) => html("li", {}, idLink(id)))) : ""],
  ])), html("p", { class: "suggestion" }, queryLink(`status ${gateway.id}`, {}, "Show its status"))];
}

export function conditionView(answer) {
  if (answer.status !== "found") return lookupView(answer);
  return [notice(...stateOf(answer)), ...answer.warnings.map(warningNotice), html("dl", {}, ...terms([
    ...gatewayTerms(answer.gateway), ...conditionTerms(answer), ["Kept out", idLinks(answer.kept_out)],
    answer.leaves ? ["Role", "Leaf. Its hosts gave this, as of its last keep-alive."] : ["Neighbors", `${answer.neighbors}`],
  ]))];
}

// known has gateways by their ids, as a picture gives them. It dates those that the answer lacks.
export function rangeView(answer, vanished, known = new Map()) {
  const { status, gateways = [], waiting = [], next, partitioned } = answer;
  const total = count(gateways.length, "gateway");
  const twinned = new Set(answer.conflict?.map(({ id }) => id));
  const list = gateways.length ? [gatewayTable(gateways.map(({ id, address }) => ({ id, address: twinned.has(id) ? twinWords : addressWords(address) })))] : [];
  if (status !== "complete") {
    return [refusal(answer), ...remarks(answer),
      ...waiting.length ? [notice("warn", `No answer yet from ${count(waiting.length, "gateway")}`, "That may be only a delay."), gatewayTable(waiting)] : [],
      ...list.length ? [html("p", {}, `${total} confirmed so far. There may be more.`)] : [], ...list];
  }
  const dark = inOrder(known).filter(({ id, state }) => ["suspect", "dark"].includes(state) && !gateways.some((listed) => listed.id === id))
    .map((gateway) => withAddress(gateway, [...answer.silent ?? [], ...vanished]));
  const undated = (lacking = []) => lacking.filter(({ id }) => (known.get(id)?.state ?? "up") === "up");
  const [silent, gone] = [undated(answer.silent), undated(vanished)];
  const lacking = dark.length + silent.length + gone.length > 0 || answer.conflict;
  const tone = lacking || partitioned || gateways.length === 0 ? "warn" : "good";
  const title = gateways.length === 0 && !next ? "No gateway is reachable from here"
    : `${next ? "The first " : ""}${total} reachable from here`;
  return [notice(tone, title, "One that is off or cut off is not listed."),
    ...dark.length ? [notice("bad", `${count(dark.length, "gateway")} dark or not answering`), stateTable(dark)] : [],
    ...remarks({ ...answer, silent }, gone), ...lacking && list.length ? [html("h3", {}, "Reachable")] : [], ...list];
}

// followedView is a range as its picture has it. The answer that came before may know of more that are silent.
export function followedView(follower, { silent = [], leaves, hint, suggestion }) {
  const gateways = follower.inState("up");
  const conflict = conflictOf(gateways);
  const list = rangeView({
    status: "complete", next: null, gateways, conflict: conflict.length ? conflict : undefined, hint, suggestion,
    partitioned: follower.picture.partitioned, silent: silent.filter(({ id }) => follower.gateways?.get(id)?.state !== "up"),
  }, [], follower.gateways);
  return leaves ? [...list, leafAgeNote()] : list;
}

export const moreProblem = (text) => notice("bad", "Could not get the next page", text);

const lookInPicture = () => (isLeaf() ? [] : [html("p", { class: "suggestion" }, queryLink(`watch ${widest()}`, {}, "Look in the outage picture"))]);

// namesView lists the places that a name may mean. Unless the whole fleet was searched, there may be more.
export const namesView = ({ places, whole }) => [
  whole ? notice("warn", `${count(places.length, "place")} have that name`)
    : notice("warn", "Check that this is the place that you mean", "Only part of the fleet is known here, so another may have the same name."),
  ...places.map(({ title, words, link }) => html("p", { class: "suggestion" }, html("a", { href: link }, `${title} `, apart(words)))),
  ...whole ? [] : lookInPicture()];

// halvesView goes with an id in two groups, which may have been meant as the ends of a range.
export function halvesView(id = "", verb = "") {
  const groups = id.replace(/^0x/i, "").split(" ");
  const ends = groups.map((group) => group.toLowerCase().padStart(16, "0"));
  return groups.length === 2 && /^[0-9a-f]{32}$/.test(ends.join("")) && ends[0] <= ends[1]
    ? advice({ hint: `This was read as one id, ${groups.join("")}.`, suggestion: ends.join(" ") }, verb) : [];
}

// searchLimits says what a search by name has left out.
export const searchLimits = ({ reason, never_seen: neverSeen } = {}) => [
  widestBits() && `Your token is only for ${widest()}, so nothing beyond that is searched.`,
  reason && `The search is not complete: ${reason}.`,
  neverSeen && `The names of ${count(neverSeen, "dark gateway")} are not known here.`,
].filter(Boolean);

function unknownNameAtMember(text, matches) {
  const order = /[\s'’]/.test(text) && "The text must be as it is in the name. Try one word of it.";
  return notice("warn", `No feeder called ${text} is known here`, ...[
    matches?.complete ? "Nor has any gateway that in its name, tags or address." : "A feeder is found by its digits, or by its name once the outage picture has shown it.",
    order, ...searchLimits(matches),
  ].filter(Boolean));
}

export const unknownName = (text, matches) => (isLeaf() ? leafCannot("search by name") : unknownNameAtMember(text, matches));

// unreadableView gives the parser's complaint only for a text that may have been meant as digits.
export const unreadableView = (text, { reason }, matches) => [unknownName(text, matches), ...lookInPicture(),
  .../\d/.test(text) ? [html("p", { class: "muted" }, `Nor is it an id or a range: ${reason}.`)] : []];

// absentNameView is for a text such as F13, which is a short id too. The lack of that id says nothing of the feeder.
export const absentNameView = (text, answer, matches) => [unknownName(text, matches),
  html("p", { class: "muted" }, "Nor is a gateway with that id reachable from here."), ...remarks(answer), ...lookInPicture()];
