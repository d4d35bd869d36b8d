// The search box. The query lives in the URL's fragment, so links and Back work.
// A result follows a watch. Without one it shows its age, and is asked for again while the page is in view.

import { get, Unauthorized } from "./api.js";
import { byId, html, notice, queryLink, redrawIfChanged } from "./dom.js";
import { Follower } from "./follow.js";
import { pictureView } from "./picture.js";
import { conditionView, followedView, lookupView, moreProblem, rangeView } from "./views.js";

const refreshMs = 5000;
// A result that has missed its refresh no longer looks sure.
const staleMs = refreshMs + 3000;
// A picture of the whole fleet takes a phone a while to draw.
const pictureMs = 1000;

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
  if (words[0] === "watch" && words.length > 1) {
    const { range } = questionOf(words.slice(1).join(" "));
    if (range) return { range, wide: true };
  }
  if (query.includes("/")) return { range: { prefix: query }, view: rangeView };
  if (words.length === 2 || (Number.isInteger(half) && words.join("").length >= 32)) {
    return { range: { from: words.slice(0, half).join(" "), to: words.slice(half).join(" ") }, view: rangeView };
  }
  return { path: `v1/gateways/${encodeURIComponent(query)}?trace=true`, view: lookupView, only: { from: query, to: query } };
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
  byId("watch-all").addEventListener("click", () => { location.hash = encodeURIComponent(`watch ${current.query}`); });
  byId("layout").addEventListener("input", () => draw(current));
  // A wide watch takes minutes to fill, so it goes on.
  document.addEventListener("visibilitychange", () => current?.wide || current?.follower?.close());
}

// offerWatched links to the picture of each range that this gateway's other clients watch.
async function offerWatched(s) {
  const { watched = [] } = s.query ? {} : await get("v1/watch/outage?from=0&to=0").catch(() => ({}));
  if (s !== current) return;
  redrawIfChanged(byId("watched"), watched.slice(0, 8), (ranges) => ranges.map(({ from, to }) =>
    html("p", { class: "suggestion" }, queryLink(`watch ${from} ${to}`, `Outage picture of ${from} to ${to}`))));
}

export function search() {
  const query = currentQuery();
  byId("query").value = query;
  current?.follower?.close();
  current = { query, ...questionOf(query), seen: new Map(), pages: 1 };
  if (current.wide) current.follower = new Follower(current.range);
  offerWatched(current);
  draw(current);
  if (query && !current.wide) refresh(current);
}

// follow shows what the watch has learned, and reports whether that is all there is to do.
function follow(s) {
  const { follower } = s;
  if (!follower) return false;
  follower.tick();
  if (follower.version !== s.version && !s.asking && !(s.wide && performance.now() - s.drawnAt < pictureMs)) {
    s.version = follower.version;
    if (s.only && follower.synced) refresh(s);
    else draw(s);
  }
  // The result counts as lost from the moment that the watch stops vouching, until the next answer.
  if (follower.synced) Object.assign(s, { answeredAt: follower.heardAt, lost: true, failure: undefined });
  if (!follower.synced && !s.wide) return false;
  byId("result").classList.toggle("stale", !follower.synced && Boolean(follower.cause));
  byId("result-age").textContent = follower.synced ? "Live." : "";
  return true;
}

// tickSearch keeps the age true, and refreshes what is due. A list of several pages would cost the fleet too much.
export function tickSearch(agentSilent) {
  if (!current?.query || follow(current)) return;
  const age = performance.now() - current.answeredAt;
  const dated = current.answer !== undefined && current.answer.status !== "error";
  byId("result").classList.toggle("stale", dated && (agentSilent || current.lost || age > staleMs));
  byId("result-age").textContent = !dated ? ""
    : `As of ${age < 120000 ? `${Math.floor(age / 1000)} s` : `${Math.floor(age / 60000)} min`} ago.` +
      (current.pages > 1 ? " Press Find to ask again." : "");
  const due = performance.now() - current.askedAt > (current.failure || current.lost ? 1000 : refreshMs);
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
    s.lost = false;
    for (const gateway of answer.gateways ?? []) s.seen.set(gateway.id, gateway);
    // A range of over a page is watched only on request, as that takes minutes of the gateway's budget.
    const cheap = s.only ? answer.status !== "error" : s.range && answer.status === "complete" && !answer.next;
    if (cheap && s === current) s.follower ??= new Follower(s.only ?? s.range);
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
  // Once a watch is lost, its last list stays, greyed, until there is a newer answer.
  const followed = s.wide || s.range && (s.follower?.synced || s.lost);
  const layout = ["district-bits", "feeder-bits"].map((id) => byId(id).value);
  s.drawnAt = performance.now();
  byId("layout").hidden = !s.wide;
  byId("result").ariaLive = s.wide ? "off" : "polite";
  redrawIfChanged(byId("result"), [query, answer, vanished(s), Boolean(failure), followed && s.follower.version, layout], ([, , gone]) => {
    if (followed) return s.wide ? pictureView(s.follower) : followedView(s.follower, answer);
    if (answer) return s.view(answer, gone);
    return query && !failure ? [html("p", { class: "muted" }, "Asking…")] : [];
  });
  if (!answer && !s.wide) {
    byId("result").classList.remove("stale");
    byId("result-age").textContent = "";
  }
  byId("more").hidden = byId("watch-all").hidden = !answer?.next;
  byId("more").disabled = false;
  redrawIfChanged(byId("more-problem"), s.moreFailure ?? "", (text) => {
    if (text) requestAnimationFrame(() => byId("more-problem").scrollIntoView({ block: "nearest" }));
    return text ? [moreProblem(text)] : [];
  });
}
