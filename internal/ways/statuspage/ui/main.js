// Polls the agent's status while the page is in view, and asks for a token when one is needed.

import { get, hasToken, setToken, Unauthorized } from "./api.js";
import { byId } from "./dom.js";
import { showHealth, showStatus, showTroubles } from "./health.js";
import { search, watchSearch } from "./search.js";

// Polls cross the gateway's radio link too, so they are few and stop in a hidden tab.
const pollMs = 3000;
let timer;

async function poll() {
  clearTimeout(timer);
  try {
    const status = await get("v1/status");
    if (status.status === "error") showOutage(`The agent refused: ${status.reason}.`);
    else showContent(status);
  } catch (error) {
    if (error instanceof Unauthorized) return askForToken();
    showOutage("What is shown below is old. Check your connection to the gateway, and that its agent runs.");
  }
  clearTimeout(timer);
  if (!document.hidden) timer = setTimeout(poll, pollMs);
}

function showContent(status) {
  showStatus(status);
  byId("content").classList.remove("stale");
  reveal();
}

function showOutage(text) {
  showHealth("bad", "No answer");
  showTroubles([{ tone: "bad", title: "This gateway does not answer", text }]);
  byId("content").classList.add("stale");
  reveal();
}

function reveal() {
  if (!byId("content").hidden) return;
  byId("content").hidden = false;
  byId("sign-in").hidden = true;
  search();
}

function askForToken() {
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
document.addEventListener("visibilitychange", () => document.hidden || poll());
watchSearch();
poll();
