// Follows the agent's picture of a range, by asking for its changes. The agent does the watching and the remembering.

import { ageOf, Contact, get } from "./api.js";

const pollMs = 1000;
// A hidden tab asks only to keep the range watched, and its title true.
const hiddenPollMs = 30000;
const lostMs = 2500;

export class Follower {
  // picture is the last one that came, less its lists. refusal is the answer that has come instead since.
  picture;
  refusal;
  feeders = new Map();
  // gateways is undefined if the range is too wide for a list.
  gateways;
  // version counts the changes.
  version = 0;
  contact = new Contact(lostMs);
  askedAt = -Infinity;
  asking = false;
  // failed says that the latest request got no answer.
  failed = false;

  // parameters give the range, and may give its layout.
  constructor(parameters) {
    this.parameters = parameters;
  }

  get live() {
    return this.picture?.status === "live" && !this.refusal && !this.contact.lost;
  }

  // kept is live, but allows for the rare requests of a hidden tab. Browsers may halve their rate.
  get kept() {
    return this.live || document.hidden && this.picture?.status === "live" && !this.refusal && !this.failed && ageOf(this.contact.heardAt) < 3 * hiddenPollMs;
  }

  async tick() {
    if (!this.asking && this.refusal?.status !== "error" && ageOf(this.askedAt) >= (document.hidden ? hiddenPollMs : pollMs)) await this.ask();
  }

  async ask() {
    this.asking = true;
    this.askedAt = Date.now();
    const answer = await get("v1/picture", { ...this.parameters, cursor: this.picture?.cursor ?? "" }).catch(() => undefined);
    this.asking = false;
    this.failed = !answer;
    if (this.failed) return;
    this.contact.heard(this.askedAt);
    this.refusal = answer.cursor ? undefined : answer;
    if (!this.refusal) this.take(answer);
  }

  take({ feeders, gateways, ...picture }) {
    this.feeders = merged(picture.whole ? undefined : this.feeders, feeders);
    this.gateways = gateways && merged(picture.whole ? undefined : this.gateways, gateways);
    if (picture.whole || feeders.length) this.version++;
    this.picture = picture;
  }

  // inState returns the listed gateways in one of some states, in id order.
  inState(...states) {
    return inOrder(this.gateways).filter(({ state }) => states.includes(state));
  }
}

function merged(byId = new Map(), changes) {
  for (const change of changes) byId.set(change.id, change);
  return byId;
}

export const inOrder = (byId = new Map()) => [...byId.values()].sort((a, b) => (a.id < b.id ? -1 : 1));
