// Calls to the agent's HTTP API. The token lasts as long as the browser tab.
// None stays open: a browser has six connections to a host for all its tabs.

const tokenKey = "fernmoor-token";
// An answer must begin in the first time. A whole fleet's picture may need the second on a radio link.
const patienceMs = 10000;
const bodyPatienceMs = 60000;

// Unauthorized says that another token is needed. Its message is for the reader, if there is more to say than that this one is refused.
export class Unauthorized extends Error {}

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

let tokenPrefix;

// widest is the prefix of all that the tab's token may ask about.
export const widest = () => tokenPrefix ?? "0/0";
export const widestBits = () => Number(widest().split("/")[1]);

// checkRights throws if the request needs another token. Otherwise it returns what the head of the response adds to an answer.
function checkRights(method, { status, headers }) {
  const challenge = headers.get("WWW-Authenticate") ?? "";
  if (status === 401) throw new Unauthorized(challenge.includes("expired") ? "That token has expired." : "");
  const beyondRights = challenge.includes("insufficient_scope");
  if (method !== "GET") return { beyondRights, refused: status >= 400 && status < 500 };
  if (status === 200 || beyondRights) tokenPrefix = headers.get("Fernmoor-Token-Prefix");
  return beyondRights ? { suggestion: widest() } : {};
}

// linesOf yields each JSON line of the answer, whatever its outcome. It throws if there is no answer.
async function* linesOf(method, path, parameters, token = sessionStorage.getItem(tokenKey)) {
  const headers = new Headers();
  try {
    if (token !== null) headers.set("Authorization", `Bearer ${token}`);
  } catch {
    throw new Unauthorized(); // it holds characters that no header, so no token, can
  }
  const control = new AbortController();
  let timer = setTimeout(() => control.abort(), patienceMs);
  const awaitBody = () => {
    clearTimeout(timer);
    timer = setTimeout(() => control.abort(), bodyPatienceMs);
  };
  try {
    const url = parameters ? `${path}?${new URLSearchParams(parameters)}` : path;
    const response = await fetch(url, { method, headers, cache: "no-store", signal: control.signal });
    const added = checkRights(method, response);
    awaitBody();
    const reader = response.body.getReader();
    const decoder = new TextDecoder();
    let rest = "";
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
      const lines = decoder.decode(piece.value, { stream: true }).split("\n");
      lines[0] = rest + lines[0];
      rest = lines.pop();
      for (const line of lines) {
        const answer = Object.assign(JSON.parse(line), added);
        if (answer.status === "working") awaitBody();
        yield answer;
      }
    }
    if (rest) yield Object.assign(JSON.parse(rest), added);
  } finally {
    clearTimeout(timer);
    control.abort();
  }
}

async function call(...request) {
  let answer;
  for await (answer of linesOf(...request));
  if (!answer) throw new Error("the answer is empty");
  return answer;
}

export const get = (path, parameters) => call("GET", path, parameters);
export const getLines = (path, parameters) => linesOf("GET", path, parameters);
// post sends the tab's token, unless it is given one.
export const post = (path, parameters, token) => call("POST", path, parameters, token);

// Contact tells whether the answers to a regular request are still coming. A frozen agent refuses
// nothing, so trust goes by their age. That is by the time of day, which also runs while a phone sleeps.
export class Contact {
  heardAt = Date.now();
  roundTripMs = 0;

  constructor(allowedMs) {
    this.allowedMs = allowedMs;
  }

  heard(askedAt) {
    this.heardAt = Date.now();
    this.roundTripMs = Math.min(Math.max(this.heardAt - askedAt, 0), this.allowedMs);
  }

  get lost() {
    return ageOf(this.heardAt) > this.allowedMs + this.roundTripMs;
  }
}

// While a page is hidden or its device asleep it asks little, so silence then says nothing of the agent.
const napMs = 2000;
const wakingMs = 3000;
let tickedAt = Date.now();
let restedAt = -Infinity;

// noteTick must be called several times a second, and when the page comes into view.
export function noteTick() {
  if (document.hidden || ageOf(tickedAt) > napMs) restedAt = Date.now();
  tickedAt = document.hidden ? -Infinity : Date.now();
}

export const justWoke = () => ageOf(restedAt) < wakingMs;

export const ageOf = (time) => Math.abs(Date.now() - time);
