// The search box. The query lives in the URL's fragment, so links and Back work.

import { get, Unauthorized } from "./api.js";
import { byId, count, html, idLink, notice, table, tableRow, terms } from "./dom.js";

let latest = 0;

function currentQuery() {
  try {
    return decodeURIComponent(location.hash.slice(1)).trim();
  } catch {
    return location.hash.slice(1);
  }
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
}

export async function search() {
  const query = currentQuery();
  const ticket = ++latest;
  byId("query").value = query;
  byId("result").replaceChildren(query && html("p", { class: "muted" }, "Asking…"));
  if (!query) return;
  const view = await answer(query).catch((error) => [failure(error)]);
  if (ticket === latest) byId("result").replaceChildren(...view);
}

async function answer(query) {
  const words = query.split(/\s+/);
  if (query.includes("/")) return rangeView({ prefix: query });
  if (words.length === 2) return rangeView({ from: words[0], to: words[1] });
  return lookupView(await get(`v1/gateways/${encodeURIComponent(query)}?trace=true`));
}

const failure = (error) => error instanceof Unauthorized
  ? notice("bad", "Sign in first")
  : notice("bad", "This gateway did not answer", "Check your connection to it, then try again.");

const refusal = ({ status, reason }) => status === "retry"
  ? notice("warn", "No sure answer yet", `Cause: ${reason}.`, "Try again in a few seconds.")
  : notice("bad", "Cannot ask that", reason);

function lookupView(answer) {
  if (answer.status === "not_found") {
    return [notice("bad", "Not found",
      "No gateway with that id is in this part of the network. It may be cut off, so do not take it for switched off.")];
  }
  if (answer.status !== "found") return [refusal(answer)];
  const { gateway, hops, path = [] } = answer;
  return [notice("good", "Found"), html("dl", {}, ...terms([
    ["Id", html("span", { class: "mono" }, gateway.id)],
    ["Address", html("span", { class: "mono" }, gateway.address)],
    ["Name", gateway.name],
    ["Ports", Object.entries(gateway.ports ?? {}).map(([name, port]) => `${name} ${port}`).join(", ")],
    ["Tags", (gateway.tags ?? []).join(", ")],
    ["Hops", `${hops}`],
    ["Path", path.length ? html("ol", {}, ...path.map((id) => html("li", {}, idLink(id)))) : ""],
  ]))];
}

const getPage = (parameters) => get(`v1/gateways?${new URLSearchParams(parameters)}`);

async function rangeView(parameters) {
  const first = await getPage(parameters);
  if (first.status === "error") return [refusal(first)];
  const summary = html("div");
  const list = table(["Id", "Address"], []);
  const more = html("button", { type: "button" }, "Show more");
  const rows = list.tBodies[0];
  let next = null;

  function add(page) {
    const complete = page.status === "complete";
    if (complete) next = page.next;
    // A later page that is incomplete will be asked for again, so it adds no rows.
    if (complete || !next) rows.append(...(page.gateways ?? []).map((g) => tableRow([idLink(g.id), g.address])));
    const total = count(rows.rows.length, "gateway");
    summary.replaceChildren(complete
      ? notice("good", next ? `The first ${total}` : `${total}, complete`)
      : refusal(page));
    if (!complete && rows.rows.length) summary.append(html("p", {}, `${total} confirmed so far. There may be more.`));
    list.hidden = rows.rows.length === 0;
    more.hidden = !next;
  }

  more.addEventListener("click", async () => {
    more.disabled = true;
    await getPage({ ...parameters, from: next })
      .then(add, (error) => summary.replaceChildren(failure(error)));
    more.disabled = false;
  });
  add(first);
  return [summary, list, more];
}
