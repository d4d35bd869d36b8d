// The search box. The query lives in the URL's fragment, so links and Back work.
// A result shows its age, and is asked for again while the page is in view.

import { get, Unauthorized } from "./api.js";
import { byId, html, notice, redrawIfChanged } from "./dom.js";
import { conditionView, lookupView, moreProblem, rangeView } from "./views.js";

const refreshMs = 5000;
// A result that has missed its refresh no longer looks sure.
const staleMs = refreshMs + 3000;

// The search on show. Each new one replaces it, so an answer to an old one changes nothing.
let current;

function currentQuery() {
  try {
    return decodeURIComponent(location.hash.slice(1)).trim();
  } catch {
    return location.hash.slice(1);
  }
}

// questionOf reads a query. Ids may be written in groups, so two of them are told from one by their digits.
function questionOf(query) {
  const words = query.split(/\s+/);
  const half = words.length / 2;
  if (words[0] === "status" && words.length > 1) {
    return { path: `v1/gateways/${encodeURIComponent(words.slice(1).join(" "))}/status`, view: conditionView };
  }
  if (query.includes("/")) return { range: { prefix: query }, view: rangeView };
  if (words.length === 2 || (Number.isInteger(half) && words.join("").length >= 32)) {
    return { range: { from: words.slice(0, half).join(" "), to: words.slice(half).join(" ") }, view: rangeView };
  }
  return { path: `v1/gateways/${encodeURIComponent(query)}?trace=true`, view: lookupView };
}

export function watchSearch() {
  byId("search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const query = byId("query").value.trim();
    if (query === currentQuery()) search();
    else location.hash = encodeURIComponent(query);
  });
  addEventListener("hashchange", () => {
    search();
    byId("search-form").scrollIntoView({ block: "nearest" });
  });
  byId("more").addEventListener("click", () => showMore(current));
}

export function search() {
  const query = currentQuery();
  byId("query").value = query;
  current = { query, ...questionOf(query), seen: new Map(), pages: 1 };
  draw(current);
  if (query) refresh(current);
}

// tickSearch keeps the age true, and refreshes what is due. A list of several pages would cost the fleet too much.
export function tickSearch(agentSilent) {
  if (!current?.query) return;
  const age = performance.now() - current.answeredAt;
  const dated = current.answer !== undefined && current.answer.status !== "error";
  byId("result").classList.toggle("stale", dated && (agentSilent || age > staleMs));
  byId("result-age").textContent = !dated ? ""
    : `As of ${age < 120000 ? `${Math.floor(age / 1000)} s` : `${Math.floor(age / 60000)} min`} ago.` +
      (current.pages > 1 ? " Press Find to ask again." : "");
  const due = performance.now() - current.askedAt > (current.failure ? 1000 : refreshMs);
  if (due && !current.asking && current.pages === 1 && current.answer?.status !== "error" && !agentSilent) refresh(current);
}

const pagePath = (range) => `v1/gateways?${new URLSearchParams(range)}`;

// ask returns the answer, or else a failure in words.
async function ask(s, path) {
  s.asking = true;
  try {
    return { answer: await get(path) };
  } catch (error) {
    return { failure: error instanceof Unauthorized ? "Sign in first." : "The gateway that serves this page did not answer." };
  } finally {
    s.asking = false;
    s.askedAt = performance.now();
  }
}

async function refresh(s) {
  const { answer, failure } = await ask(s, s.path ?? pagePath(s.range));
  if (s.pages > 1) return; // Show more has been pressed meanwhile
  s.failure = failure;
  if (answer) {
    s.answer = answer;
    s.answeredAt = performance.now();
    for (const gateway of answer.gateways ?? []) s.seen.set(gateway.id, gateway);
  }
  draw(s);
}

async function showMore(s) {
  s.pages++;
  byId("more").disabled = true;
  const { answer, failure } = await ask(s, pagePath({ ...s.range, from: s.answer.next }));
  if (answer?.status === "complete") {
    const before = s.answer;
    s.answer = {
      ...answer,
      gateways: [...before.gateways, ...answer.gateways],
      silent: [...before.silent ?? [], ...answer.silent ?? []],
      conflict: before.conflict || answer.conflict ? [...before.conflict ?? [], ...answer.conflict ?? []] : undefined,
      partitioned: before.partitioned || answer.partitioned,
    };
    s.moreFailure = undefined;
  } else {
    s.pages--;
    s.moreFailure = failure ?? `Cause: ${answer.reason}.`;
  }
  draw(s);
}

// vanished returns those that this search has listed before, and that a complete answer now lacks.
function vanished({ answer, seen }) {
  if (answer?.status !== "complete") return [];
  const listed = new Set([...answer.gateways, ...answer.silent ?? []].map((gateway) => gateway.id));
  return [...seen.values()].filter(({ id }) => !listed.has(id) && (answer.next === null || id < answer.next));
}

function draw(s) {
  if (s !== current) return;
  const { query, answer, failure } = s;
  redrawIfChanged(byId("result-problem"), [query, failure], () => !failure ? [] :
    [notice("bad", `Could not ask about ${query}`, failure, "That says nothing about the gateways you asked for. Trying again.")]);
  redrawIfChanged(byId("result"), [query, answer, vanished(s), Boolean(failure)], ([, , gone]) => {
    if (answer) return s.view(answer, gone);
    return query && !failure ? [html("p", { class: "muted" }, "Asking…")] : [];
  });
  if (!answer) {
    byId("result").classList.remove("stale");
    byId("result-age").textContent = "";
  }
  byId("more").hidden = !answer?.next;
  byId("more").disabled = false;
  redrawIfChanged(byId("more-problem"), s.moreFailure ?? "", (text) => {
    if (text) requestAnimationFrame(() => byId("more-problem").scrollIntoView({ block: "nearest" }));
    return text ? [moreProblem(text)] : [];
  });
}
