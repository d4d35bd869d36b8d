// The outage picture of a range: how far it can be trusted, who is dark since when, and its feeders by district.
// Nothing in it is green unless the agent vouches for it now.

import { justWoke, widestBits } from "./api.js";
import { retireButton } from "./change.js";
import { clock, dateOf } from "./dates.js";
import { apart, apartInText, count, figure, html, notice, queryLink } from "./dom.js";
import { inOrder } from "./follow.js";
import { districtName, feederDigits, feederName, holdsHosts, knowsHosts, masked, rememberFeeders } from "./names.js";
import { advice, cutOffNotice, leafAgeNote, refusal, stateTable, twinNotice, twinNotices } from "./views.js";

// Up to so many feeders have room for their names. Beyond that, a district's own picture has them.
const namedCells = 120;
const latestShown = 6;
const clocksDifferMs = 60000;

const sum = (feeders) => feeders.reduce((total, { up, suspect, dark }) =>
  ({ up: total.up + up, suspect: total.suspect + suspect, dark: total.dark + dark }), { up: 0, suspect: 0, dark: 0 });
const sizeOf = ({ up, suspect, dark }) => up + suspect + dark;
const allDark = (feeder) => feeder.dark === sizeOf(feeder);
const noneSeen = (feeder) => feeder.never_seen === sizeOf(feeder);

// A narrower picture would guess its layout from fewer ids, so links pass this one on.
const pictureLink = (id, bits, layout, attributes, ...children) =>
  queryLink(`watch ${masked(id, bits)}/${bits}`, { layout, ...attributes }, ...children);

// trail names the range, and links to what holds it. Those links pass on no guess, since a wider picture guesses better.
function trail({ from, to }, layout, name) {
  const within = (bits) => masked(from, bits) === masked(to, bits);
  const steps = [[0, "Whole fleet"], [layout.district, `District ${districtName(from, layout)}`], [layout.feeder, `Feeder ${feederName(from, layout)}`]]
    .filter(([bits]) => within(bits));
  const size = BigInt(`0x${to}`) - BigInt(`0x${from}`) + BigInt(1);
  const here = size === BigInt(1) << BigInt(64 - steps[steps.length - 1][0]) ? steps.pop()[1] : `${from} to ${to}`;
  return html("nav", { class: "trail", "aria-label": "Range" },
    ...steps.filter(([bits]) => bits >= widestBits()).flatMap(([bits, name]) => [queryLink(bits ? `watch ${masked(from, bits)}/${bits}` : "watch 0/0", {}, name), " › "]), html("strong", {}, here, ...name ? [" ", apart(name)] : []));
}

// standing returns a word and a sentence on what time the picture has seen. To a line crew "live" means energized, so that word is never shown.
function standing({ picture, contact, refusal: refused }) {
  const { status, reason, since, earlier, unconfirmed } = picture;
  // After an error nothing more is asked, so the silence is not the agent's.
  const lost = contact.lost && refused?.status !== "error";
  if (lost && justWoke()) return ["Checking", `This is the picture of ${clock(contact.heardAt)}.`];
  if (lost) return ["No contact", `The gateway that serves this page last answered at ${clock(contact.heardAt)}. This is what it said then.`];
  if (refused) return ["Out of date", `Cause: ${refused.reason}. This is the picture of ${clock(picture.time)}.`];
  if (status === "live") return ["Up to date", `Watching since ${clock(since)}.${picture.standing ? " This range is always watched." : ""}`];
  const last = earlier ? ` It was last complete at ${clock(earlier)}.` : "";
  if (status === "stale") return ["Out of date", `Cause: ${reason}.${last}`];
  const known = picture.up + picture.suspect;
  return ["Filling", `${figure(known - unconfirmed)}${unconfirmed ? ` of ${figure(known)}` : ""} confirmed so far.${last}`];
}

// isSure says that a feeder with none known to be dark has none.
const isSure = ({ live, picture }) => live && picture.searched && !picture.lost;

const hasTwins = ({ feeders }) => [...feeders.values()].some(({ twins }) => twins);

function isClear(follower) {
  const { picture } = follower;
  return isSure(follower) && !hasTwins(follower) && !picture.partitioned && picture.up > 0 && picture.up === sizeOf(picture);
}

function summaryOf(follower) {
  const { live, picture: { up, suspect, dark } } = follower;
  if (dark) return `${count(dark, "gateway")} dark`;
  if (isClear(follower)) return "No gateway is dark";
  if (!live) return "Not known";
  if (suspect) return `${count(suspect, "gateway")} not answering`;
  if (hasTwins(follower)) return "Two gateways use one id";
  return up ? "None known to be dark" : "No gateway is known here";
}

// titleOf has no count that may be old, since a title has no room for its age.
export function titleOf(follower) {
  if (!follower?.picture) return "";
  if (!follower.kept) return "Not known";
  return follower.picture.dark || !document.hidden ? summaryOf(follower) : "";
}

function headline(follower, groups) {
  const { picture, live } = follower;
  const feeders = groups.filter(({ id }) => !holdsHosts(id, picture.layout));
  const [word, sentence] = standing(follower);
  const whole = feeders.filter(allDark).length;
  const partly = feeders.filter(({ dark }) => dark).length - whole;
  const facts = [
    [`${figure(picture.up)} of ${figure(sizeOf(picture))}`, live ? "reachable from here" : "reachable when last known"],
    ...picture.suspect ? [[figure(picture.suspect), "not answering"]] : [],
    ...feeders.length > 1 ? [[`${figure(whole)} of ${figure(feeders.length)}`, "feeders dark"], [figure(partly), "partly dark"]] : [],
  ];
  return html("div", { class: `headline ${picture.dark ? "bad" : isClear(follower) ? "good" : live ? "warn" : "unsure"}` },
    html("p", { class: "summary", role: "status" }, summaryOf(follower)),
    html("div", { class: "facts" }, ...facts.map(([number, words]) => html("p", {}, html("strong", {}, number), ` ${words}`))),
    html("p", { class: "standing" }, html("span", { class: live ? "tag" : "tag off" }, word), ` ${sentence}`),
    ...gapsOf(picture));
}

const gapWords = ({ from, to }) => (from ? `from ${clock(from)} to ${clock(to)}` : `before ${clock(to)}`);

// gapsOf says when the gateway was not looking, the latest time first.
function gapsOf({ gaps = [] }) {
  if (!gaps.length) return [];
  const [latest, ...earlier] = gaps.map(gapWords).reverse();
  return [html("p", { class: "standing" }, `Not watched ${latest}${earlier.map((words) => `, nor ${words}`).join("")}.`)];
}

function caveats({ picture, contact, live }) {
  const { partitioned, lost, searched, time } = picture;
  return [
    partitioned && cutOffNotice(),
    lost && notice("warn", "Part of this gateway's record was lost", `Some that went dark before ${clock(lost)} may be missing, or be dated too late.`),
    live && !searched && notice("warn", "Still learning who belongs to the fleet", "Gateways that were dark before the watching began may be missing."),
    Math.abs(Date.parse(time) - contact.heardAt) > clocksDifferMs &&
      notice("warn", "The clocks differ", "Times are by the gateway's clock, which is over a minute from this device's."),
  ].filter(Boolean);
}

const toneOf = (feeder, sure) => (allDark(feeder) ? "bad" : feeder.up < sizeOf(feeder) || feeder.twins ? "warn" : sure ? "good" : "unsure");
const darkOf = (counts) => `${figure(counts.dark)} of ${figure(sizeOf(counts))} dark`;
const labelOf = (feeder, layout) =>
  `${["Feeder", feederName(feeder.id, layout), feeder.name && apartInText(feeder.name)].filter(Boolean).join(" ")}: ${darkOf(feeder)}${feeder.suspect ? `, ${feeder.suspect} not answering` : ""}`;

// A cell says in figures, too, what its color says.
function namedCell(feeder, layout, sure) {
  const label = labelOf(feeder, layout);
  return pictureLink(feeder.id, layout.feeder, layout, { class: `cell ${toneOf(feeder, sure)}`, title: label, "aria-label": label },
    html("span", { class: "mono" }, feederDigits(feeder.id, layout) || districtName(feeder.id, layout)),
    ...feeder.name ? [html("span", { class: "name" }, apart(feeder.name))] : [],
    html("small", {}, feeder.dark ? `${feeder.dark}/${sizeOf(feeder)}` : feeder.suspect ? `${feeder.suspect}?` : "·"));
}

function district(feeders, layout, sure, named) {
  const counts = sum(feeders);
  const link = (attributes, ...children) => pictureLink(feeders[0].id, layout.district, layout, attributes, ...children);
  const name = feeders.every(({ id }) => holdsHosts(id, layout)) ? "Hosts of leaves" : `District ${districtName(feeders[0].id, layout)}`;
  const title = link({ class: "district-name" }, name, html("span", { class: counts.dark ? "some" : "" }, ` ${darkOf(counts)}`));
  // Dots are too small for a finger, so all of them lead to the district.
  const cells = feeders.some(({ name }) => name) ? "cells with-names" : "cells";
  const map = named ? html("div", { class: cells }, ...feeders.map((feeder) => namedCell(feeder, layout, sure)))
    : link({ class: "dots", tabindex: "-1", "aria-hidden": "true" },
      ...feeders.map((feeder) => html("i", { class: toneOf(feeder, sure), title: labelOf(feeder, layout) })));
  return html("div", { class: "district" }, html("h3", {}, title), map);
}

function districts(feeders, follower) {
  const groups = new Map();
  for (const feeder of feeders) {
    const name = districtName(feeder.id, follower.picture.layout);
    if (!groups.has(name)) groups.set(name, []);
    groups.get(name).push(feeder);
  }
  const named = groups.size === 1 || feeders.length <= namedCells;
  const key = [["bad", "all dark"], ["warn", `some dark${hasTwins(follower) ? ", sharing an id" : ""} or not answering`], isSure(follower) ? ["good", "all reachable"] : ["unsure", "not known for sure"]];
  return html("div", { class: named ? "map" : "map overview" },
    html("div", { class: named && groups.size === 1 ? "" : "districts" }, ...[...groups.values()].map((inside) => district(inside, follower.picture.layout, isSure(follower), named))),
    html("p", { class: "key muted" }, "Feeders: ", ...key.map(([tone, words]) => html("span", {}, html("i", { class: tone }), ` ${words} `))));
}

// After a gap in the watching all dates end together, and only their beginnings tell which is later.
const latestFirst = (a, b) => Date.parse(b.time) - Date.parse(a.time) || new Date(b.after ?? 0) - new Date(a.after ?? 0);

// first is what was seen before a gap in the watching.
function wentWords({ dark, never_seen: neverSeen, first, latest }) {
  const went = `${dark > 1 ? "The last went" : "It went"} ${dateOf(first ?? latest)}`;
  if (neverSeen === dark) return `Already dark when first watched here, ${dateOf(latest)}`;
  return first ? `${went}, or ran unseen until as late as ${clock(latest.time)}` : went;
}

function feederList(heading, feeders, layout, expanded) {
  if (!feeders.length) return [];
  const latest = feeders.sort((a, b) => latestFirst(a.latest, b.latest));
  const rows = (expanded.has(heading) ? latest : latest.slice(0, latestShown)).map((feeder) =>
    html("li", {}, pictureLink(feeder.id, layout.feeder, layout, {},
      html("span", {}, html("span", { class: "mono" }, feederName(feeder.id, layout)), " ", apart(feeder.name ?? "")),
      html("span", { class: "some" }, darkOf(feeder)),
      html("small", {}, wentWords(feeder)))));
  const toggle = html("button", { type: "button", class: "plain", "data-expand": heading }, expanded.has(heading) ? "Show the latest only" : `Show all ${figure(latest.length)}`);
  return [html("h3", {}, `${heading} (${figure(latest.length)})`), html("ul", { class: "feeders" }, ...rows), ...latest.length > latestShown ? [toggle] : []];
}

// twinFeeders stands in for the twins themselves, in a picture that is too wide to list its gateways.
function twinFeeders(feeders, layout) {
  const links = feeders.filter(({ twins }) => twins).map(({ id, name = "" }) =>
    html("p", { class: "suggestion" }, pictureLink(id, layout.feeder, layout, {}, `Feeder ${feederName(id, layout)} `, apart(name))));
  return links.length ? [twinNotice(), ...links] : [];
}

function gatewayLists(follower, oneFeeder) {
  const section = (heading, gateways) => (gateways.length ? [html("h3", {}, `${heading} (${gateways.length})`), stateTable(gateways)] : []);
  const missing = follower.inState("suspect", "dark");
  return [...twinNotices(follower.inState("up")), ...section("Dark or not answering", missing.filter((gateway) => !gateway.never_seen)),
    ...section("Never seen", missing.filter((gateway) => gateway.never_seen)),
    ...oneFeeder ? section(follower.live ? "Reachable" : "Reachable when last known", follower.inState("up")) : []];
}

// A whole feeder may have been removed. Anything wider is more likely a storm, and is left to the command.
function retirements(follower, { from, to }, oneFeeder) {
  const [{ retired }, dark] = [follower.picture, follower.inState("dark")];
  const offer = (control) => html("p", { class: "suggestion" }, control);
  return [
    retired && offer(queryLink(`retired ${from} ${to}`, {}, `${count(retired, "retired gateway")}, not counted here`)),
    oneFeeder && dark.length && offer(retireButton(dark, "Retire the dark gateways…")),
  ].filter(Boolean);
}

// expanded has the headings of the lists that are shown whole.
export function pictureView(follower, range, expanded) {
  const { picture, contact, refusal: refused } = follower;
  if (!picture) {
    if (refused) return [refusal(refused), ...advice(refused, "watch ")];
    return [contact.lost && !follower.asking ? notice("bad", "No picture", "The gateway that serves this page does not answer.") : html("p", { class: "muted" }, "Asking…")];
  }
  const feeders = inOrder(follower.feeders).filter(sizeOf);
  rememberFeeders(feeders, picture.layout);
  const oneFeeder = feeders.length === 1 && follower.gateways;
  const lists = [
    ...follower.gateways ? [] : twinFeeders(feeders, picture.layout),
    ...oneFeeder ? [] : feederList("Dark feeders", feeders.filter((feeder) => allDark(feeder) && !noneSeen(feeder)), picture.layout, expanded),
    ...oneFeeder ? [] : feederList("Partly dark feeders", feeders.filter((feeder) => feeder.dark && !allDark(feeder)), picture.layout, expanded),
    ...oneFeeder ? [] : feederList("Feeders never seen", feeders.filter(noneSeen), picture.layout, expanded),
    ...gatewayLists(follower, oneFeeder),
    ...retirements(follower, range, oneFeeder),
    ...knowsHosts() ? [leafAgeNote()] : [],
  ];
  return [trail(range, picture.layout, oneFeeder && feeders[0].name), headline(follower, feeders), html("div", {}, ...caveats(follower), ...advice(picture, "watch ")),
    html("div", { class: "columns" }, html("div", { class: "lists" }, ...lists), ...oneFeeder || !feeders.length ? [] : [districts(feeders, follower)])];
}
