// Follows a range through the agent's watch, and begins again whenever that is lost.

import { get, lines } from "./api.js";

// The agent sends a line every second.
const lostMs = 2500;
const retryMs = 1000;
const noAnswer = "the gateway that serves this page does not answer";

export class Follower {
  // members maps an id to {gateway, state, since, reason, conflict}. The state is up, suspect or dark, and since is by Date.now.
  members = new Map();
  // version counts the changes.
  version = 0;
  synced = false;
  partitioned = false;
  cause = "";
  // heardAt is by performance.now.
  heardAt = -Infinity;
  #range;
  #stream;

  constructor(range) {
    this.#range = range;
  }

  // tick opens the stream if there is none, and gives up one that has gone quiet.
  tick() {
    const quietMs = performance.now() - this.heardAt;
    if (!this.#stream) {
      if (quietMs > retryMs) this.#read();
      return;
    }
    if (quietMs > lostMs) this.#lose(noAnswer);
    // A slow link may need far longer to connect than to carry a line.
    if (quietMs > (this.#stream.begun ? 2 : 6) * lostMs) this.close();
  }

  close() {
    this.#stream?.abort();
    this.#stream = undefined;
    this.#lose(this.cause);
  }

  #lose(cause) {
    if (this.synced || cause !== this.cause) this.version++;
    Object.assign(this, { synced: false, cause });
  }

  async #read() {
    const stream = this.#stream = new AbortController();
    const unlisted = new Set(this.members.keys());
    let vouched = false;
    this.heardAt = performance.now();
    try {
      for await (const event of lines(`v1/watch?${new URLSearchParams(this.#range)}`, stream.signal)) {
        if (!stream.begun && event.event) this.#recall(stream);
        stream.begun = true;
        this.heardAt = performance.now();
        if (event.gateway) unlisted.delete(event.gateway.id);
        if (event.event !== "heartbeat") vouched = this.#take(event, unlisted, vouched);
        if (vouched !== this.synced) this.version++;
        this.synced = vouched;
      }
    } catch {
      if (stream === this.#stream) this.#lose(noAnswer);
    }
    if (stream === this.#stream) this.close();
  }

  // take returns whether the list is vouched for after an event.
  #take({ event, gateway, reason, conflict, partitioned }, unlisted, vouched) {
    this.version++;
    if (gateway) {
      this.members.set(gateway.id, { gateway, state: event === "down" ? "dark" : event, since: Date.now(), reason, conflict });
      this.partitioned ||= Boolean(partitioned);
      return vouched;
    }
    if (event !== "synced") {
      this.cause = reason;
      return false;
    }
    for (const id of unlisted) {
      const member = this.members.get(id);
      if (member.state !== "dark") Object.assign(member, { state: "dark", since: Date.now(), reason: "silent" });
    }
    unlisted.clear();
    Object.assign(this, { cause: "", partitioned: Boolean(partitioned) });
    return true;
  }

  // recall adds those that went dark before this page looked, if the gateway was watching then.
  async #recall(stream) {
    const { dark = [] } = await get(`v1/watch/outage?${new URLSearchParams(this.#range)}`).catch(() => ({}));
    for (const { gateway, reason, seconds } of stream === this.#stream ? dark : []) {
      if ((this.members.get(gateway.id)?.state ?? "dark") !== "dark") continue;
      this.members.set(gateway.id, { gateway, state: "dark", since: Date.now() - 1000 * seconds, reason });
      this.version++;
    }
  }

  // inState returns the members in one of some states, in id order.
  inState(...states) {
    return [...this.members.values()].filter(({ state }) => states.includes(state))
      .sort((a, b) => (a.gateway.id < b.gateway.id ? -1 : 1));
  }
}
