// The outage picture of a wide range: its feeders by district, and who is dark since when.

import { byId, count, html, notice, queryLink } from "./dom.js";
import { cutOffNotice, darkTable } from "./views.js";

// A feeder seldom has more gateways than this.
const largestFeeder = 128;
// The feeders' own links list the rest.
const darkShown = 200;

const prefixOf = (id, bits) => `${id.slice(0, bits / 4).padEnd(16, "0")}/${bits}`;
const groupBy = (members, bits) => Map.groupBy(members, ({ gateway }) => prefixOf(gateway.id, bits));

// layoutOf returns the lengths of a district's and a feeder's prefix: as typed, or else a guess in whole bytes.
function layoutOf(members) {
  const typed = (id) => byId(id).value && byId(id).checkValidity() ? Number(byId(id).value) : undefined;
  let guess = 16;
  while (guess < 56 && members.length > groupBy(members, guess).size * largestFeeder / 2) guess += 8;
  const feeder = typed("feeder-bits") ?? guess;
  const district = Math.min(typed("district-bits") ?? 8 * Math.ceil(feeder / 16), feeder);
  byId("feeder-bits").placeholder = feeder;
  byId("district-bits").placeholder = district;
  return { district, feeder };
}

const darkOf = (members) => members.filter(({ state }) => state === "dark");

// feederCell says in figures, too, what its color says.
function feederCell([prefix, members]) {
  const dark = darkOf(members).length;
  const lacking = dark > 0 || members.some(({ state }) => state === "suspect");
  const label = `Feeder ${prefix}: ${dark} of ${members.length} dark`;
  const cell = queryLink(prefix, dark ? `${dark}` : " ");
  cell.className = `cell ${dark === members.length ? "bad" : lacking ? "warn" : "good"}`;
  cell.title = cell.ariaLabel = label;
  return cell;
}

export function pictureView(follower) {
  const members = follower.inState("up", "suspect", "dark");
  const dark = darkOf(members);
  const { district, feeder } = layoutOf(members);
  const reachable = `${count(members.length - dark.length, "gateway")} reachable from here, ${dark.length.toLocaleString("en")} dark`;
  const headline = follower.synced
    ? notice(dark.length || follower.partitioned ? "warn" : "good", reachable, "One that went dark before this gateway began to watch is not shown.")
    : notice("warn", `Not complete: ${reachable}`, follower.cause ? `Cause: ${follower.cause}.` : "The list is still filling.");
  const districts = [...groupBy(members, district)].flatMap(([prefix, inside]) => [
    html("h3", {}, html("span", { class: "mono" }, prefix), ` ${darkOf(inside).length} of ${inside.length.toLocaleString("en")} dark`),
    html("div", { class: "cells" }, ...[...groupBy(inside, feeder)].map(feederCell)),
  ]);
  const latest = dark.sort((a, b) => b.since - a.since).slice(0, darkShown);
  const heading = dark.length > darkShown ? `The last ${darkShown} to go dark` : "Dark";
  return [headline, ...follower.partitioned ? [cutOffNotice()] : [], ...districts,
    ...dark.length ? [html("h3", {}, heading), darkTable(latest)] : []];
}
