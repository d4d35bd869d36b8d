// Polls the agent's status while the page is in view, and asks for a token when one is needed.

import { Contact, get, hasToken, justWoke, noteTick, setToken, Unauthorized } from "./api.js";
import { dismiss, hasChangeToken } from "./change.js";
import { byId, notice, redrawIfChanged, showTitle } from "./dom.js";
import "./fleet.js";
import { showHealth, showStatus } from "./health.js";
import { search, tickSearch, watchSearch } from "./search.js";

// Polls cross the gateway's radio link too, so they are few and stop in a hidden tab.
const pollMs = 2000;
const silentMs = 3000;
const tickMs = 250;

const contact = new Contact(silentMs);
let polling = false;
// While it is locked, only a token that has had no verdict is worth sending.
let locked = false;
let tokenUntried = false;
// signIns tells a verdict on the present token from one on the token before.
let signIns = 0;
let polledAt = -Infinity;
let refusal;
// spareToken has made a change, and is tried once if the tab's own is refused.
let spareToken;

async function poll() {
  polling = true;
  polledAt = performance.now();
  const signIn = signIns;
  try {
    const askedAt = Date.now();
    const status = await get("v1/status");
    refusal = status.reason;
    if (!refusal) {
      contact.heard(askedAt);
      showContent(status);
    }
  } catch (error) {
    refusal = undefined;
    if (error instanceof Unauthorized && signIn === signIns) askForToken(error.message);
  }
  if (tokenUntried && signIn === signIns) showUnchecked();
  polling = false;
}

function showContent(status) {
  locked = tokenUntried = false;
  showStatus(status);
  showOutage(false);
  reveal();
}

function tick() {
  noteTick();
  if ((!locked || tokenUntried) && !document.hidden && !polling && performance.now() - polledAt >= pollMs) poll();
  if (locked) return;
  byId("sign-out").hidden = !hasToken() && !hasChangeToken();
  const silent = !document.hidden && contact.lost;
  if (silent && justWoke()) {
    showHealth("warn", "Checking");
    byId("content").classList.add("silent");
  } else if (silent) {
    showHealth("bad", "No answer");
    showOutage(true);
    reveal();
  }
  tickSearch(silent);
}

function showOutage(silent) {
  byId("content").classList.toggle("silent", silent);
  redrawIfChanged(byId("outage"), [silent, refusal], () => !silent ? [] : [notice("bad",
    "The gateway that serves this page does not answer",
    refusal ? `Its agent refused: ${refusal}.` : "What is shown below is old. Check your connection to it, and that its agent runs.")]);
}

function reveal() {
  if (!byId("content").hidden) return;
  byId("content").hidden = false;
  byId("sign-in").hidden = true;
  search();
}

function showUnchecked() {
  showHealth("bad", "No answer");
  const cause = refusal ? `Its agent refused: ${refusal}.` : "The gateway that serves this page does not answer.";
  byId("token-help").textContent = `Your token is not checked yet. ${cause} Trying again.`;
}

function askForToken(why) {
  if (spareToken) {
    tryToken(spareToken);
    spareToken = undefined;
    return;
  }
  locked = true;
  dismiss(); // The next token may not be for the gateways that it names.
  tokenUntried = false;
  showHealth("warn", "Locked");
  showTitle({ summary: "" });
  byId("token-help").textContent = hasToken()
    ? why || "That token was refused."
    : "This gateway needs its API token. The browser keeps it until you sign out or close this tab.";
  byId("content").hidden = true;
  byId("sign-in").hidden = false;
  byId("token").focus();
}

function tryToken(token) {
  setToken(token);
  byId("token").value = "";
  byId("token-help").textContent = "Checking your token…";
  tokenUntried = true;
  signIns++;
  poll();
}

byId("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  tryToken(byId("token").value.trim());
});
// The names that a token has let the tab learn go with it.
byId("sign-out").addEventListener("click", () => {
  sessionStorage.clear();
  location.reload();
});
addEventListener("tokenaccepted", ({ detail }) => {
  spareToken = detail;
  if (locked) askForToken();
});
watchSearch();
// A page that comes back from the background must not show its old state as new, even for a moment.
document.addEventListener("visibilitychange", tick);
byId("unsupported").remove();
byId("loading").remove();
setInterval(tick, tickMs);
tick();
