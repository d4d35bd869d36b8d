// Calls to the agent's HTTP API. The token lasts as long as the browser tab.

const tokenKey = "fernmoor-token";
const patienceMs = 10000;

export class Unauthorized extends Error {}

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

// get returns the JSON answer, whatever its outcome. It throws if there is none.
export async function get(path) {
  const headers = new Headers();
  try {
    if (hasToken()) headers.set("Authorization", `Bearer ${sessionStorage.getItem(tokenKey)}`);
  } catch {
    throw new Unauthorized(); // it holds characters that no header, so no token, can
  }
  const response = await fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(patienceMs) });
  if (response.status === 401) throw new Unauthorized();
  return response.json();
}
