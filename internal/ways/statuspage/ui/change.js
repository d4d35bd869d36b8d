// Retires gateways, and undoes that. A change is confirmed first, and needs the token even where reading does not.

import { post, setToken, Unauthorized } from "./api.js";
import { byId, html } from "./dom.js";

const changes = {
  retire: {
    verb: "Retire",
    effect: "Do this only for gateways that were removed on purpose. They no longer count as dark at this gateway, unless they run again. You can undo it.",
  },
  unretire: { verb: "Undo", effect: "They count as dark again, with the dates that they had." },
};

// changeButton asks a question before it changes a range.
export const changeButton = (change, { from, to }, question, label) =>
  html("button", { type: "button", class: "plain", "data-change": change, "data-from": from, "data-to": to, "data-question": question }, label);

export const undoButton = (id, label) => changeButton("unretire", { from: id, to: id }, `Undo the retirement of ${id}?`, label);

// The change that waits to be confirmed.
let pending;

export function offerChange({ change, from, to, question }) {
  pending = { change, from, to };
  byId("change-question").textContent = question;
  byId("change-effect").textContent = changes[change].effect;
  byId("change-confirm").textContent = changes[change].verb;
  byId("change-problem").textContent = "";
  byId("change-token-field").hidden = true;
  byId("change").hidden = false;
  byId("change-cancel").focus();
}

function dismiss() {
  pending = undefined;
  byId("change").hidden = true;
  byId("change-token").value = "";
}

// send returns what went wrong, or undefined.
async function send({ change, from, to }, token) {
  try {
    const { reason } = await post(`v1/picture/${change}`, { from, to }, token);
    if (reason) return `The gateway refused: ${reason}.`;
    if (token) setToken(token);
    return undefined;
  } catch (error) {
    if (!(error instanceof Unauthorized)) return "The gateway that serves this page did not answer. It is safe to try again.";
    byId("change-token-field").hidden = false;
    byId("change-token").value = "";
    byId("change-token").focus();
    return token ? "That token was refused." : "A change needs this gateway's API token.";
  }
}

// watchChanges calls changed after each change that was made.
export function watchChanges(changed) {
  byId("change-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const sent = pending;
    byId("change-confirm").disabled = true;
    const problem = await send(sent, byId("change-token").value.trim() || undefined);
    byId("change-confirm").disabled = false;
    if (!problem) changed();
    if (sent !== pending) return;
    if (problem) byId("change-problem").textContent = problem;
    else dismiss();
  });
  byId("change-cancel").addEventListener("click", dismiss);
  byId("change").addEventListener("keydown", ({ key }) => key === "Escape" && dismiss());
  addEventListener("hashchange", dismiss);
}
