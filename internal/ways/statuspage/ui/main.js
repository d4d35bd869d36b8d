// Polls the agent's status while the page is in view, and asks for a token when one is needed.

import { Contact, get, hasToken, setToken, Unauthorized } from "./api.js";
import { byId, notice, redrawIfChanged } from "./dom.js";
import { showHealth, showStatus } from "./health.js";
import { search, tickSearch, watchSearch } from "./search.js";

// Polls cross the gateway's radio link too, so they are few and stop in a hidden tab.
const pollMs = 2000;
const silentMs = 3000;
const tickMs = 250;

const contact = new Contact(silentMs);
let polling = false;
let locked = false;
let polledAt = -Infinity;
let refusal;

async function poll() {
  polling = true;
  polledAt = performance.now();
  try {
    const askedAt = Date.now();
    const status = await get("v1/status");
    refusal = status.reason;
    if (!refusal) {
      contact.heard(askedAt);
      showContent(status);
    }
  } catch (error) {
    if (error instanceof Unauthorized) askForToken();
  }
  polling = false;
}

function showContent(status) {
  locked = false;
  showStatus(status);
  showOutage(false);
  reveal();
}

function tick() {
  if (locked) return;
  if (!document.hidden && !polling && performance.now() - polledAt >= pollMs) poll();
  const silent = !document.hidden && contact.lost;
  if (silent) {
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

function askForToken() {
  locked = true;
  showHealth("warn", "Locked");
  byId("token-help").textContent = hasToken()
    ? "That token was refused."
    : "This gateway needs its API token. The browser keeps it until you close this tab.";
  byId("content").hidden = true;
  byId("sign-in").hidden = false;
  byId("token").focus();
}

byId("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  byId("token").value = "";
  poll();
});
watchSearch();
// A page that comes back from the background must not show its old state as new, even for a moment.
document.addEventListener("visibilitychange", tick);
byId("unsupported").remove();
setInterval(tick, tickMs);
tick();
