// Calls to the agent's HTTP API. The token lasts as long as the browser tab.

const tokenKey = "fernmoor-token";
const patienceMs = 10000;

export class Unauthorized extends Error {}

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

async function request(path, signal) {
  const headers = new Headers();
  try {
    if (hasToken()) headers.set("Authorization", `Bearer ${sessionStorage.getItem(tokenKey)}`);
  } catch {
    throw new Unauthorized(); // it holds characters that no header, so no token, can
  }
  const response = await fetch(path, { headers, cache: "no-store", signal });
  if (response.status === 401) throw new Unauthorized();
  return response;
}

// get returns the JSON answer, whatever its outcome. It throws if there is none.
export const get = async (path) => (await request(path, AbortSignal.timeout(patienceMs))).json();

// lines yields the JSON lines of a stream. EventSource could not send the token.
export async function* lines(path, signal) {
  const reader = (await request(path, signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", chunk; !(chunk = await reader.read()).done;) {
    const whole = (rest + chunk.value).split("\n");
    rest = whole.pop();
    for (const line of whole) yield JSON.parse(line);
  }
}
