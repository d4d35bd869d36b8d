// The gateways that have a text in their name, tags or address.

import { apart, count, html, idLink, notice, table } from "./dom.js";
import { knowsHosts } from "./names.js";
import { leafAgeNote, searchLimits, stateWords } from "./views.js";

function rowOf(gateway) {
  const { id, name = "", tags = [], state, address } = gateway;
  const detail = (...children) => html("div", { class: "name muted" }, ...children);
  return [
    html("span", {}, idLink(id), html("div", { class: "name" }, apart(name)),
      ...tags.length ? [detail(...tags.flatMap((tag) => [", ", apart(tag)]).slice(1))] : [],
      ...state === "up" || !address ? [] : [detail(`Last at ${address}`)]),
    html("span", { class: state === "up" ? "" : "words some" }, stateWords(gateway)),
  ];
}

export function matchesView(matches) {
  const { gateways, next, complete } = matches;
  const allWell = complete && !next && gateways.every(({ state, twin }) => state === "up" && !twin);
  const title = `${next ? "The first " : ""}${count(gateways.length, "gateway")} with that text`;
  const limits = [...next ? ["There are more. Type more of the text to narrow the list."] : [], ...searchLimits(matches)];
  return [notice(allWell ? "good" : "warn", title, ...limits), table(["Gateway", "Address or state"], gateways.map(rowOf)), ...knowsHosts() ? [leafAgeNote()] : []];
}
