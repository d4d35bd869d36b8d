// The list of a range's retired gateways.

import { undoButton } from "./change.js";
import { count, html, idLink, notice, table } from "./dom.js";
import { advice, refusal, stateWords } from "./views.js";

// A phone is no place for a longer list.
const retiredShown = 200;

export function retiredView(answer) {
  const { retired, next, unfetched } = answer;
  if (!retired) return [refusal(answer), ...advice(answer, "retired ")];
  const total = `${next ? "Over " : ""}${count(retired.length, "retired gateway")}`;
  const head = notice("warn", total, unfetched
    ? "This agent has yet to fetch the fleet's retirements, so this list may be out of date."
    : "A retired gateway was removed on purpose, and does not count as dark unless it runs again.");
  if (!retired.length) return [head];
  const shown = retired.slice(0, retiredShown);
  const rows = shown.map(({ gateway, ...death }) => [
    html("span", {}, idLink(gateway.id), html("div", { class: "name" }, gateway.name ?? ""), undoButton([gateway], "Undo…")),
    html("span", { class: "words" }, stateWords({ ...death, never_seen: gateway.never_seen, state: "retired" })),
  ]);
  return [head, table(["Gateway", "State"], rows),
    ...rows.length < retired.length ? [html("p", {}, `These are the first ${retiredShown}. Ask for a narrower range to see others.`)] : [],
    undoButton(shown.map(({ gateway }) => gateway), shown.length < retired.length || next ? `Undo these ${shown.length}…` : "Undo them all…")];
}
