// What the agent has on record of gateways that a list lacks. Unlike a picture, reading that starts no watch.

import { get } from "./api.js";

// recall returns those that are dark or retired by their ids, as a picture gives them. It leaves out what it cannot learn.
export async function recall(gateways = []) {
  const ids = new Set(gateways.map(({ id }) => id).sort());
  if (!ids.size) return new Map();
  const range = { from: [...ids][0], to: [...ids].pop(), page: 0 };
  const read = async (state, path) => ((await get(path, range).catch(() => ({})))[state] ?? [])
    .filter(({ gateway }) => ids.has(gateway.id)).map(({ gateway, ...death }) => [gateway.id, { ...gateway, ...death, state }]);
  return new Map((await Promise.all([read("dark", "v1/watch/outage"), read("retired", "v1/picture/retired")])).flat());
}
