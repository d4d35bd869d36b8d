// The names that a picture gives districts and feeders, and the way back from a name to its picture.

import { linkTo } from "./link.js";
import { isLeaf } from "./own.js";

const idDigits = 16;

export function masked(id, bits) {
  const whole = Math.floor(bits / 4);
  const part = bits % 4 ? (parseInt(id[whole], 16) & (0xf0 >> (bits % 4))).toString(16) : "";
  return (id.slice(0, whole) + part).padEnd(idDigits, "0");
}

// holdsHosts says that a feeder's prefix is that of the ids of hosts.
export const holdsHosts = (id, { feeder }) => feeder > 0 && masked(id, Math.min(feeder, 32)) === masked("fffffffe00000000", Math.min(feeder, 32));

export const districtName = (id, { district }) => masked(id, district).slice(0, Math.ceil(district / 4));
export const feederDigits = (id, { district, feeder }) => masked(id, feeder).slice(Math.floor(district / 4), Math.ceil(feeder / 4));
export const feederName = (id, layout) => `${districtName(id, layout)} ${feederDigits(id, layout)}`.trim();

// Phones type curly quotes and long dashes for plain ones, and an accent may be a character of its own.
const plain = (text) => text.replace(/[‘’‚ʼ´`]/g, "'").replace(/[“”„]/g, '"').replace(/\p{Pd}/gu, "-").normalize("NFKC").toLowerCase().trim().split(/\s+/).join(" ");

function place(id, bits, layout, title, words = "") {
  const prefix = `${masked(id, bits)}/${bits}`;
  // A leaf keeps no picture, but can list a range.
  return { prefix, title, words, link: linkTo(isLeaf() ? prefix : `watch ${prefix}`, layout) };
}

// shown has each feeder that a picture in this tab has drawn, by its id.
const shownKey = "fernmoor-feeders";
const shown = new Map(JSON.parse(sessionStorage.getItem(shownKey)));

export function rememberFeeders(feeders, layout) {
  let changed = false;
  for (const { id, name } of feeders) {
    // A picture that is filling has no names yet.
    const feeder = { id, name: name || (shown.get(id)?.name ?? ""), layout };
    changed ||= JSON.stringify(feeder) !== JSON.stringify(shown.get(id));
    shown.set(id, feeder);
  }
  try {
    if (changed) sessionStorage.setItem(shownKey, JSON.stringify([...shown]));
  } catch {
    // With no room, they are known until a reload.
  }
}

// knowsHosts says that some picture has shown hosts, so that the fleet may have leaves.
export const knowsHosts = () => [...shown.values()].some(({ id, layout }) => holdsHosts(id, layout));

// mayBeName leaves out a whole id, however its digits are grouped, and the whole fleet.
export const mayBeName = (text) => !/(?:[0-9a-f][:_-]?){16}|(^| )0\/0$/i.test(text);

// knowOnly replaces what has been drawn with the whole fleet's feeders.
export function knowOnly(feeders, layout) {
  shown.clear();
  rememberFeeders(feeders, layout);
}

// shownPlaces returns those that a picture calls by a text. One is unique if the text has all its digits.
// A cell has only a feeder's own digits, so those come last.
export function shownPlaces(text) {
  const typed = plain(text);
  const [named, numbered] = [new Map(), []];
  for (const { id, name, layout } of shown.values()) {
    const [code, district] = [feederName(id, layout), districtName(id, layout)];
    const feeder = () => ({ ...place(id, layout.feeder, layout, `Feeder ${code}`, name), unique: code.includes(" ") && typed.replace(/^feeder /, "").startsWith(code) });
    if ([code, `${code} ${name}`, name].some((words) => words && [plain(words), plain(`feeder ${words}`)].includes(typed))) named.set(id, feeder());
    else if ([feederDigits(id, layout), code.replace(" ", "")].some((digits) => typed === `feeder ${digits}`)) numbered.push(feeder());
    if (typed === `district ${district}`) named.set(district, { ...place(id, layout.district, layout, `District ${district}`), unique: true });
  }
  return named.size ? [...named.values()] : numbered;
}

// spelledPlace reads a name by its digits alone. The link's layout counts where it fits them, and is passed on as it is.
function spelledPlace(first, second, linked) {
  const fitting = (bits, digits) => (Math.ceil(bits / 4) === digits ? Number(bits) : 4 * digits);
  const district = fitting(linked.district, first.length);
  const digits = second ? first.slice(0, Math.floor(district / 4)) + second : first;
  return place(digits.padEnd(idDigits, "0"), second ? fitting(linked.feeder, digits.length) : district, linked);
}

// readName returns the places that a text may name, or undefined if it is no name.
// A guess could as well be two short ids, so it counts only if some gateway is there.
export function readName(text, layout) {
  const places = shownPlaces(text);
  if (places.length) return { places };

  const [, kind, name] = plain(text).match(/^(?:(feeder|district) )?(.*)$/);
  const onlyDigits = /^[0-9a-f ]*$/.test(name);
  if (!kind && onlyDigits && name.replaceAll(" ", "").length >= idDigits) return undefined;
  const [, first, second = ""] = name.match(/^([0-9a-f]+)(?: ([0-9a-f]+)(?: (?![0-9a-f]{4}$).*\p{L}.*)?)?$/u) ?? [];
  // A district has one group of digits, and a feeder two.
  if (first && first.length + second.length <= idDigits && (kind === "district") !== Boolean(second)) {
    return { places: [{ ...spelledPlace(first, second, layout), unique: true }], guess: !kind };
  }
  return kind || onlyDigits || readsAsWords(name) ? { places: [] } : undefined;
}

// readsAsWords is false for an id or a prefix with a slip in it. A name may hold a slash, as in "Quarry 11/33kV".
function readsAsWords(text) {
  const words = text.match(/\p{L}{3,}/gu) ?? [];
  const hasWord = words.some((word) => /[^a-f]/.test(word)) && !/^[0-9a-f]{8}/.test(text);
  return /^\p{L}[^/]*$/u.test(text) || hasWord;
}
