// The search box and its result. A result follows the agent's picture of it.
// Without one it shows its age, and is asked for again while the page is in view.

import { ageOf, get, justWoke, Unauthorized, widest, widestBits } from "./api.js";
import { offerChange, watchChanges } from "./change.js";
import { byId, html, notice, queryLink, redrawIfChanged, showTitle } from "./dom.js";
import { Follower } from "./follow.js";
import { linkTo, readLink } from "./link.js";
import { matchesView } from "./matches.js";
import { knowOnly, mayBeName, readName, rememberFeeders, shownPlaces } from "./names.js";
import { isLeaf, lacksHosts } from "./own.js";
import { pictureView, titleOf } from "./picture.js";
import { keepPlaces, returnTo } from "./place.js";
import { recall } from "./recall.js";
import { retiredView } from "./retired.js";
import { streamRange } from "./stream.js";
import { absentNameView, conditionView, followedView, halvesView, leafCannot, lookupView, moreProblem, namesView, rangeView, unknownName, unreadableView } from "./views.js";
import { lastWordView, whyLink, whyView } from "./why.js";

const refreshMs = 5000;
const retryMs = 1000;
// The page waits 10 s for an answer to begin.
const whyTimeout = "8s";
const fillingLooks = 5;
// To ask for a picture keeps its range watched. So a search for a name asks for few that are not always watched.
const maxPassingPictures = 4;
const noAnswer = "The gateway that serves this page did not answer.";
// A result that has missed its refresh no longer looks sure.
const staleMs = refreshMs + 3000;

// The search on show. Each new one replaces it, so an answer to an old one changes nothing.
let current;
let agentSilent = false;

export function watchSearch() {
  byId("search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const query = byId("query").value.trim();
    if (query === current.query) search();
    else location.hash = linkTo(query, current.layout);
  });
  addEventListener("hashchange", () => {
    search();
    if (history.state) return;
    if (current.verb === "watch") scrollTo(0, 0);
    else byId("search-form").scrollIntoView({ block: "nearest" });
  });
  byId("more").addEventListener("click", () => showMore(current));
  byId("layout").addEventListener("change", () => {
    location.replace(linkTo(current.query, { district: byId("district-bits").value, feeder: byId("feeder-bits").value }));
  });
  byId("result").addEventListener("click", ({ target: { dataset } }) => {
    if (dataset.change) offerChange(dataset);
    if (dataset.expand && !current.expanded.delete(dataset.expand)) current.expanded.add(dataset.expand);
    draw(current);
  });
  watchChanges(() => {
    current.askedAt = -Infinity;
    if (current.follower) current.follower.askedAt = -Infinity;
  });
  keepPlaces(() => current?.hash === location.hash && !current.place && { expanded: [...current.expanded], pages: current.pages });
}

const anyId = () => ({ prefix: `${widest().split("/")[0].padEnd(16, "0")}/64` });

// offerWatched links to the picture of each range that this gateway is watching.
async function offerWatched(s) {
  const { watched = [] } = s.query ? {} : await get("v1/watch/outage", anyId()).catch(() => ({}));
  if (s !== current) return;
  redrawIfChanged(byId("watched"), watched.filter(({ from, to }) => from !== to).slice(0, 8), (ranges) => ranges.map(({ from, to }) =>
    html("p", { class: "suggestion" }, queryLink(`watch ${from} ${to}`, {}, `Outage picture of ${from} to ${to}`))));
}

export function search() {
  const { query, layout } = readLink();
  const [, typedVerb, text] = query.match(/^(?:(status|why|watch|retired)\s+)?([^]*)$/i);
  const verb = typedVerb?.toLowerCase();
  // place is where the reader was when last here, until the view is back there.
  const place = history.state;
  current = { hash: location.hash, query, layout, verb, text, place, seen: new Map(), expanded: new Set(place?.expanded), pages: 1, answers: 0, askedAt: -Infinity };
  byId("query").value = query;
  byId("district-bits").value = layout.district ?? "";
  byId("feeder-bits").value = layout.feeder ?? "";
  byId("to-gateway").href = linkTo("", layout);
  byId("to-picture").href = linkTo(`watch ${widest()}`, layout);
  document.body.classList.toggle("asking", Boolean(query));
  document.body.classList.toggle("picture", verb === "watch");
  offerWatched(current);
  tickSearch(agentSilent);
}

// tickSearch asks for what is due, and keeps the result's age true.
export function tickSearch(silent) {
  agentSilent = silent;
  const s = current;
  if (!s) return;
  if (!document.hidden || s.verb === "watch") s.follower?.tick();
  if (s.query && !s.asking && isDue(s)) refresh(s);
  askLastWord(s);
  draw(s);
}

const isFollowed = ({ follower }) => Boolean(follower?.live && follower.gateways);

function isDue(s) {
  // A list of several pages would cost the fleet too much.
  if (document.hidden || s.pages > 1 || s.verb === "watch" && s.follower) return false;
  const mayChange = s.nameMayCome || s.matches;
  if (mayChange && ageOf(s.askedAt) > refreshMs) return true;
  if (s.answer?.status === "error") return false;
  if (agentSilent && s.answer) return false;
  if (isFollowed(s)) return Boolean(s.question.id) && (s.version !== s.follower.version || !isSettled(s)) && ageOf(s.askedAt) > retryMs;
  return ageOf(s.askedAt) > (s.failure || s.followedAt ? retryMs : refreshMs);
}

// A cut or a heal changes what a denial is worth, though no gateway of its picture changes.
const hasOldMark = ({ answer, follower }) =>
  answer?.status === "not_found" && Boolean(follower?.live) && Boolean(answer.partitioned) !== Boolean(follower.picture.partitioned);

const isSettled = (s) => !s.failure && s.answer.status !== "retry" && !hasOldMark(s);

const ask = (s, path, parameters) => awaitAnswer(s, get(path, parameters));

// awaitAnswer returns the answer, or else notes a failure in words.
async function awaitAnswer(s, asking) {
  try {
    const answer = await asking;
    s.failure = undefined;
    return answer;
  } catch (error) {
    s.failure = error instanceof Unauthorized ? "Sign in first." : noAnswer;
    return undefined;
  }
}

const rangeOf = ({ id, prefix, from, to }) => (prefix ? { prefix } : { from: id ?? from, to: id ?? to });

// fleet is kept from one search to the next, so that only its changes cross the link.
let fleet;

// learnFromParts looks for the name in the pictures of ranges that the agent watches anyway.
async function learnFromParts(s, watched) {
  let passing = 0;
  for (const { from, to } of watched.filter((range) => range.from !== range.to)) {
    if (shownPlaces(s.query).length || passing === maxPassingPictures || s.failure) return;
    const picture = await ask(s, "v1/picture", { from, to, ...s.layout });
    if (picture?.feeders) rememberFeeders(picture.feeders, picture.layout);
    if (!picture?.standing) passing++;
  }
}

// learnNames takes them from the fleet's picture, but only if the agent watches that anyway, or the token is for one prefix. It returns whether all are known.
async function learnNames(s) {
  const { watched = [] } = await ask(s, "v1/watch/outage", anyId()) ?? {};
  if (!widestBits() && !watched.some(({ from, to }) => /^0+ f+$/.test(`${from} ${to}`))) {
    await learnFromParts(s, watched);
    return false;
  }
  const parameters = { prefix: widest(), ...s.layout };
  if (JSON.stringify(fleet?.parameters) !== JSON.stringify(parameters) || fleet.asking) fleet = new Follower(parameters);
  const follower = fleet;
  await follower.ask();
  for (let left = fillingLooks; left > 0 && widestBits() && follower.picture?.status === "filling"; left--) {
    await new Promise((resolve) => { setTimeout(resolve, retryMs); });
    await follower.ask();
  }
  if (follower.failed) s.failure = noAnswer;
  if (follower.failed || follower.refusal) return false;
  knowOnly(follower.feeders.values(), follower.picture.layout);
  return follower.picture.status === "live";
}

// followName goes to the picture that the text names. It returns undefined if the text is to be read as ids.
async function followName(s) {
  if (!mayBeName(s.query)) return undefined;
  const whole = await learnNames(s);
  if (s.failure) return {};
  s.nameMayCome = false;
  // A name may begin with a word that is also a verb.
  const shown = shownPlaces(s.query);
  const name = shown.length ? { places: shown } : s.verb && s.verb !== "watch" ? undefined : readName(s.text, s.layout);
  if (!name) return undefined;
  const { places, guess } = name;
  if (places.length > 1 || !whole && places.some(({ unique }) => !unique)) return { answer: { places, whole } };
  let found = places.length === 1;
  if (guess) {
    const answer = await ask(s, "v1/gateways", { prefix: places[0].prefix, limit: 1 });
    found = Boolean(answer?.gateways?.length || answer?.silent?.length || answer?.next);
    if (!found && answer?.status !== "complete") return { answer };
  }
  if (found && s === current) location.replace(places[0].link);
  s.unknownName = !found;
  // An agent that has just started has yet to open its pictures, or to fill them.
  s.nameMayCome = !found && !whole && !guess;
  return found ? {} : undefined;
}

const whyRequest = ({ text, layout: { feeder } }) => [`v1/gateways/${encodeURIComponent(text)}/why`, { timeout: whyTimeout, ...feeder && { feeder } }];

// askLastWord asks once what the fleet knows of a gateway that was dark before it was watched here.
async function askLastWord(s) {
  if (s.verb || !s.question?.id || s.lastWord || !s.follower?.inState("dark")[0]?.never_seen) return;
  s.lastWord = {};
  s.lastWord = await get(...whyRequest(s)).catch(() => ({}));
}

// answerTo has the agent read the text, with the parser that the commands use, and then asks what it means.
async function answerTo(s) {
  const named = s.question && !s.nameMayCome ? undefined : await followName(s);
  if (named) return named.answer;
  if (s.verb === "status" && isLeaf()) return { status: "error", beyondLeaf: true };
  if (s.verb === "status") return ask(s, `v1/gateways/${encodeURIComponent(s.text)}/status`);
  if (s.verb === "why") return ask(s, ...whyRequest(s));
  if (!s.question) {
    const parsed = await ask(s, "v1/parse", { text: s.text });
    if (!parsed?.range) return parsed;
    s.question = parsed;
  }
  if (s.verb === "watch") return undefined;
  if (s.verb === "retired") return ask(s, "v1/picture/retired", { ...rangeOf(s.question), page: 0 });
  const { id } = s.question;
  return id ? ask(s, `v1/gateways/${encodeURIComponent(id)}`, { trace: true }) : awaitAnswer(s, askRange(s));
}

// askRange shows a range's gateways as they answer, unless a complete list is on show.
async function askRange(s) {
  const answer = s.long ? undefined : await streamRange(rangeOf(s.question), (early) => {
    if (s.answer?.status !== "complete" && early.gateways.length >= (s.answer?.gateways?.length ?? 0)) s.early = early;
    return s === current;
  });
  s.long = !answer;
  return answer ?? get("v1/gateways", rangeOf(s.question));
}

// findMatches searches names, tags and addresses for a text that names no feeder, and may be no id.
async function findMatches(s, answer) {
  const unreadable = answer?.status === "error" && mayBeName(s.query) && !s.question;
  if (!answer || !(s.unknownName || unreadable)) return undefined;
  // A name may begin with a word that is also a verb, or with the sign that people put before a tag.
  let matches;
  for (const text of new Set([s.verb === "watch" ? s.text : s.query, s.text.replace(/^#\s*(?=\S)/, "")])) {
    if (!matches?.gateways?.length) matches = await ask(s, "v1/find", { text });
  }
  return matches?.gateways && matches;
}

async function refresh(s) {
  s.asking = true;
  const version = s.follower?.version;
  const answer = await answerTo(s);
  // A range of over a page is watched only on request, as that takes minutes of the gateway's budget.
  const cheap = s.question?.id ? answer : answer?.status === "complete" && !answer.next;
  if (s === current && s.question && !s.follower && s.verb !== "retired" && (cheap || s.verb === "watch")) {
    s.follower = new Follower({ ...rangeOf(s.question), ...s.verb === "watch" ? s.layout : {} });
    await s.follower.tick(); // The answer alone would look green with gateways known to be dark.
  }
  const recalled = answer?.gateways && !s.follower?.gateways ? await recall([...answer.silent ?? [], ...vanished({ answer, seen: s.seen })]) : undefined;
  const matches = await findMatches(s, answer);
  if (answer && s.pages === 1 && !(s.failure && s.matches)) {
    Object.assign(s, { answer, matches, recalled, version, answers: s.answers + 1, answeredAt: Date.now(), followedAt: undefined });
    for (const gateway of answer.gateways ?? []) s.seen.set(gateway.id, gateway);
  }
  Object.assign(s, { asking: false, early: undefined, askedAt: Date.now() });
  draw(s);
}

async function showMore(s) {
  s.pages++;
  byId("more").disabled = true;
  const page = {};
  const answer = await ask(page, "v1/gateways", { ...rangeOf(s.question), from: s.answer.next });
  if (answer?.status === "complete") {
    const before = s.answer;
    s.recalled = new Map([...s.recalled ?? [], ...await recall(answer.silent)]);
    s.answer = {
      ...answer,
      gateways: [...before.gateways, ...answer.gateways],
      silent: [...before.silent ?? [], ...answer.silent ?? []],
      conflict: before.conflict || answer.conflict ? [...before.conflict ?? [], ...answer.conflict ?? []] : undefined,
      partitioned: before.partitioned || answer.partitioned,
    };
    s.answers++;
    s.moreFailure = undefined;
  } else {
    s.pages--;
    s.moreFailure = page.failure ?? `Cause: ${answer.reason}.`;
  }
  byId("more").disabled = false;
  draw(s);
}

// vanished returns those that this search has listed before, and that a complete answer now lacks.
function vanished({ answer, seen }) {
  if (answer.status !== "complete") return [];
  const listed = new Set([...answer.gateways, ...answer.silent ?? []].map((gateway) => gateway.id));
  return [...seen.values()].filter(({ id }) => !listed.has(id) && (answer.next === null || id < answer.next));
}

// resultView puts what a text matches before what it means as an id, if it means any.
function resultView(s) {
  const { verb, question, answer, follower, matches } = s;
  if (verb === "watch" && follower) return pictureView(follower, question.range, s.expanded);
  if (!matches?.gateways.length) return answerView(s);
  const isID = answer.status === "found" || answer.gateways?.length || follower?.inState("dark", "retired").length;
  return [...matchesView(matches), ...isID ? [html("h3", {}, "Read as an id or a range"), ...answerView(s)] : []];
}

function answerView(s) {
  const { verb, question, answer, follower, matches } = s;
  if (s.early) return rangeView(s.early);
  if (!answer) return s.query && !s.failure ? [html("p", { class: "muted" }, "Asking…")] : [];
  if (answer.places) return namesView(answer);
  if (answer.beyondLeaf) return [leafCannot("ask for a gateway's status")];
  if (s.unknownName && answer.status === "error") return unreadableView(s.text, answer, matches);
  if (verb === "status") return conditionView(answer);
  if (verb === "why") return whyView(answer);
  if (verb === "retired" && question) return retiredView(answer);
  const [dark] = follower?.inState("dark", "retired") ?? [];
  if (s.unknownName && answer.status === "not_found" && !dark) return absentNameView(s.text, answer, matches);
  if (!question || question.id) return [...lookupView(answer, dark, verb ? `${verb} ` : ""), ...dark?.never_seen ? lastWordView(s.lastWord) : []];
  // Once the picture is lost, its last list stays, grayed, until there is a newer answer.
  const list = s.followedAt ? followedView(follower, answer) : rangeView(answer, vanished(s), follower?.gateways ?? s.recalled);
  return s.unknownName && !answer.gateways?.length ? [unknownName(s.text, matches), html("h3", {}, "Read as two ids"), ...list] : list;
}

// isOvertaken says that the picture has changed since a lookup's answer, and no longer bears it out.
function isOvertaken({ question, answer, follower, version }) {
  if (!question?.id || !follower?.gateways || version === follower.version || !["found", "not_found"].includes(answer?.status)) return false;
  const [known] = follower.inState("up", "suspect");
  return answer.status === "found" ? follower.live && (known?.state !== "up" || known.address !== answer.gateway.address || Boolean(known.twin)) : Boolean(known);
}

function drawAge(s) {
  const matched = Boolean(s.matches?.gateways.length || s.matches && s.unknownName);
  // A picture learns late of a leaf's death, and each call costs the leaf data.
  const called = Boolean(s.answer?.status === "found" && s.answer.leaves && isFollowed(s));
  const dated = matched || (s.verb !== "watch" && s.answer !== undefined && s.answer.status !== "error");
  const overtaken = isOvertaken(s) || hasOldMark(s);
  const age = ageOf(overtaken || matched || called ? s.answeredAt : s.followedAt ?? s.answeredAt);
  const live = isFollowed(s) && !s.failure && !overtaken && !matched && !called;
  const again = called ? " Press Find to call it again." : s.pages > 1 ? " Press Find to ask again." : "";
  byId("result").classList.toggle("stale", dated && !live && (agentSilent || (Boolean(s.followedAt) && !matched && !called) || age > staleMs));
  redrawIfChanged(byId("result-age"), !dated ? "" : live ? "This updates by itself."
    : `As of ${age < 120000 ? `${Math.floor(age / 1000)} s` : `${Math.floor(age / 60000)} min`} ago.${again}`,
  (text) => [text]);
}

// resume brings the view back to the reader's place, once it has as much as it had then.
function resume(s) {
  const drawn = !s.query || s.follower?.picture || s.answer;
  if (!s.place || !drawn || byId("more").disabled) return;
  if (s.pages < s.place.pages && s.answer?.next && !s.moreFailure) {
    showMore(s);
    return;
  }
  returnTo(s.place);
  s.place = undefined;
}

function draw(s) {
  if (s !== current) return;
  const { query, layout, verb, question, answer, follower } = s;
  if (isFollowed(s) && verb !== "watch") s.followedAt = follower.contact.heardAt;
  if (isFollowed(s) && !question.id) s.failure = undefined;
  redrawIfChanged(byId("result-problem"), [query, s.failure], () => !s.failure ? [] :
    [notice("bad", `Could not ask about ${query}`, s.failure, "That says nothing about the gateways you asked for. Trying again.")]);

  const { time, cursor, kept_until: keptUntil, ...picture } = follower?.picture ?? {};
  const followed = follower && [follower.version, picture, follower.refusal, follower.contact.lost && [justWoke()], Boolean(s.followedAt), new Date().getDate()];
  byId("result").setAttribute("aria-live", verb === "watch" ? "off" : "polite");
  redrawIfChanged(byId("result"), [query, layout, s.answers, s.early, Boolean(s.failure), followed, [...s.expanded], s.lastWord, lacksHosts()], () => [...resultView(s), ...halvesView(question?.id, verb ? `${verb} ` : ""),
    ...answer && !verb && !s.unknownName ? whyLink(answer, question?.id) : []]);
  drawAge(s);
  showTitle({ summary: verb === "watch" ? titleOf(follower) : "" });

  byId("layout").hidden = verb !== "watch";
  byId("district-bits").placeholder = picture.layout?.district ?? "";
  byId("feeder-bits").placeholder = picture.layout?.feeder ?? "";
  byId("more").hidden = Boolean(verb) || !answer?.next;
  byId("watch-all").hidden = Boolean(verb || !question || question.id || isLeaf());
  byId("watch-all").href = linkTo(`watch ${query}`, layout);
  redrawIfChanged(byId("more-problem"), s.moreFailure ?? "", (text) => {
    if (text) requestAnimationFrame(() => byId("more-problem").scrollIntoView({ block: "nearest" }));
    return text ? [moreProblem(text)] : [];
  });
  resume(s);
}
