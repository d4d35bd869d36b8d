// Retires gateways, and undoes that. A change is confirmed first, and needs the token even where reading does not.

import { get, hasToken, post, Unauthorized } from "./api.js";
import { apart, byId, count, html, notice } from "./dom.js";

const changes = {
  retire: {
    verb: "Retire",
    question: (whom) => `Retire ${whom}?`,
    effect: "Do this only for gateways that were removed on purpose. The whole fleet takes the change: they no longer count as dark in any control room, unless they run again. You can undo it.",
    counted: "retired",
    outdated: "Since then some have run again, or had their retirement undone.",
    done: ({ made, named }) => `Retired ${count(made, "gateway")}${made < named ? ` of ${named}. The rest ran again, or were retired already` : ""}`,
    idle: "Nothing was retired: none of these gateways is dark now.",
  },
  unretire: {
    verb: "Undo",
    question: (whom) => `Undo the retirement of ${whom}?`,
    effect: "The whole fleet takes the change: they count as dark again, with the dates that they had.",
    counted: "unretired",
    outdated: "Since then some have been retired again.",
    done: ({ made }) => `Undid the retirement of ${count(made, "gateway")}`,
    idle: "Nothing was undone: no gateway there is retired now.",
  },
};

// changeButton asks before it changes the very gateways that it is given. A range would take in one that joins them before the change is confirmed.
function changeButton(change, gateways, label) {
  const [from, to] = [gateways[0].id, gateways[gateways.length - 1].id];
  const question = changes[change].question(from === to ? from : `these ${gateways.length} gateways`);
  return html("button", {
    type: "button", class: "plain", "data-change": change, "data-from": from, "data-to": to, "data-question": question,
    "data-gateways": JSON.stringify(gateways.map(({ id, name }) => ({ id, name }))),
  }, label);
}

export const retireButton = (gateways, label) => changeButton("retire", gateways, label);
export const undoButton = (gateways, label) => changeButton("unretire", gateways, label);

// runsOf returns the fewest ranges that hold some gateways, which are in order, and no other id.
function runsOf(gateways) {
  const runs = [];
  for (const { id } of gateways) {
    const last = runs[runs.length - 1];
    if (last && BigInt(`0x${id}`) - BigInt(`0x${last.to}`) === BigInt(1)) last.to = id;
    else runs.push({ from: id, to: id });
  }
  return runs;
}

// The change that waits to be confirmed.
let pending;
// The change that was sent last. Its outcome is told on the page, since its dialog may be closed by then.
let latest;

const checkMs = 2000;
const checks = 30;
const mayStillHappen = "The gateway that serves this page has not answered. The change may still be made.";

export function offerChange({ change, from, to, question, gateways }) {
  const named = JSON.parse(gateways);
  // made counts the changes so far, over all tries, and ranges are those that are left.
  pending = { change, from, to, ranges: runsOf(named), ids: named.map(({ id }) => id), named: named.length, made: 0 };
  byId("change-gateways").replaceChildren(...named.map(({ id, name = "" }) => html("li", {}, html("span", { class: "mono" }, id), " ", apart(name))));
  byId("change-question").textContent = question;
  byId("change-effect").textContent = changes[change].effect;
  byId("change-confirm").textContent = changes[change].verb;
  byId("change-problem").textContent = "";
  byId("change-token-field").hidden = true;
  byId("change").hidden = false;
  byId("change-cancel").focus();
}

export function dismiss() {
  pending = undefined;
  byId("change").hidden = true;
  byId("change-token").value = "";
}

function tell(change, title, ...paragraphs) {
  if (change !== latest) return;
  const first = !byId("change-outcome").firstChild;
  byId("change-outcome").replaceChildren(...title ? [notice("warn", title, ...paragraphs)] : []);
  if (first) byId("change-outcome").scrollIntoView({ block: "nearest" });
}

const rangeWords = ({ from, to }) => (from === to ? from : `${from} to ${to}`);

// followUp tells how things stand after a change whose outcome is open. The agent may get to it late, so it looks more than once.
async function followUp(change, problem, changed) {
  change.open = true;
  tell(change, `Not known yet for ${rangeWords(change)}`, problem);
  for (let left = checks; left > 0 && change === latest;) {
    await new Promise((resolve) => { setTimeout(resolve, checkMs); });
    const { retired, next } = await get("v1/picture/retired", { from: change.from, to: change.to, page: 0 }).catch(() => ({}));
    if (!retired) continue;
    if (left-- === checks) changed();
    change.open = false;
    if (pending === change.asked && problem === mayStillHappen) dismiss();
    const standing = change.from === change.to ? `${change.from} is ${retired.length ? "" : "not "}retired`
      : `${rangeWords(change)} has ${next ? "over " : ""}${count(retired.length, "retired gateway")}`;
    tell(change, standing, problem === mayStillHappen ? "The gateway that serves this page answers again." : problem);
  }
}

// keepTrue replaces the word that a change is made, once it no longer stands.
async function keepTrue(change) {
  while (change === latest) {
    await new Promise((resolve) => { setTimeout(resolve, checkMs); });
    const asked = { from: change.from, to: change.to, page: 0 };
    const { retired, next } = document.hidden ? {} : await get("v1/picture/retired", asked).catch(() => ({}));
    if (!retired || next) continue;
    const stillRetired = retired.filter(({ gateway }) => change.ids.includes(gateway.id)).length;
    const standing = change.change === "retire" ? stillRetired : change.named - stillRetired;
    if (standing >= change.asked.made) continue;
    tell(change, `Retired now: ${stillRetired} of ${count(change.named, "gateway")}`, changes[change.change].outdated);
  }
}

// A token that was given for a change is kept for changes, since it may read less than the tab does.
const tokenKey = "fernmoor-change-token";

export const hasChangeToken = () => sessionStorage.getItem(tokenKey) !== null;

function keepToken(token) {
  sessionStorage.setItem(tokenKey, token);
  dispatchEvent(new CustomEvent("tokenaccepted", { detail: token }));
}

function tokenProblem(typed, sent) {
  if (typed) return "That token was refused.";
  return sent || hasToken() ? "Your token was refused, and may have been withdrawn. Give another." : "A change needs this gateway's API token.";
}

// send returns what was done, or else the problem, and whether that leaves the outcome open. It notes why a change that was taken is not confirmed.
async function send(asked, typed) {
  const token = typed ?? sessionStorage.getItem(tokenKey) ?? undefined;
  const { counted, done, idle } = changes[asked.change];
  try {
    for (; asked.ranges.length; asked.ranges.shift()) {
      const answer = await post(`v1/picture/${asked.change}`, asked.ranges[0], token);
      if (answer.beyondRights) throw new Unauthorized(`The gateway says: ${answer.reason}.`);
      const unconfirmed = answer.status === "retry" && answer.taken;
      // Another error may come with a change that is made all the same, as when it cannot be saved.
      if (answer.reason && !unconfirmed) return { problem: `The gateway says: ${answer.reason}.`, open: !answer.refused && answer.taken !== false };
      if (typed) keepToken(typed);
      asked.made += answer[counted];
      if (unconfirmed) asked.doubt = `The gateway says: ${answer.reason}.`;
    }
    if (asked.doubt) return { done: asked.made ? `${done(asked)}, but that is not confirmed` : "Taken, but not confirmed" };
    return asked.made ? { done: done(asked) } : { problem: idle };
  } catch (error) {
    if (!(error instanceof Unauthorized)) return { problem: mayStillHappen, open: true };
    sessionStorage.removeItem(tokenKey);
    byId("change-token-field").hidden = false;
    byId("change-token").value = "";
    byId("change-token").focus();
    return { problem: error.message || tokenProblem(typed, token) };
  }
}

// watchChanges calls changed after each change that may have been made.
export function watchChanges(changed) {
  let sending = false;
  byId("change-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const asked = pending;
    const sent = latest = { ...asked, asked };
    tell(sent);
    byId("change-problem").textContent = "";
    byId("change-confirm").disabled = sending = true;
    const { done, problem, open } = await send(asked, byId("change-token").value.trim() || undefined);
    byId("change-confirm").disabled = sending = false;
    changed();
    if (open) followUp(sent, problem, changed);
    else if (asked.made && problem) tell(sent, `Only ${count(asked.made, "gateway")} of ${asked.named} ${changes[asked.change].counted}`, problem);
    else if (done && asked.doubt) tell(sent, done, asked.doubt);
    else if (done || asked !== pending) tell(sent, done ?? problem);
    if (done && !asked.doubt) keepTrue(sent);
    if (asked !== pending) return;
    if (problem) byId("change-problem").textContent = problem;
    else dismiss();
  });
  const cancel = () => {
    if (sending) tell(latest, `Not known yet for ${rangeWords(latest)}`, mayStillHappen);
    dismiss();
  };
  byId("change-cancel").addEventListener("click", cancel);
  byId("change").addEventListener("keydown", ({ key }) => key === "Escape" && cancel());
  addEventListener("hashchange", () => {
    if (!sending && !latest?.open) {
      tell(latest);
      latest = undefined;
    }
    cancel();
  });
}
